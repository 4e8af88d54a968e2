// The supported subset of PostgreSQL's SELECT, with PostgreSQL's operator precedence.
// Tokenizer is the lexer. The lexer rules here only name keywords, which are in lower case.
grammar Sql;

tokens {
    IDENTIFIER, QUOTED_IDENTIFIER, STRING, NUMBER, PARAMETER, RESERVED_WORD, OTHER_OPERATOR, OTHER
}

statement: explain? select ';'* EOF;

standaloneExpression: expression EOF;

explain: EXPLAIN (ANALYZE | '(' ANALYZE ')')?;

select
    : SELECT (DISTINCT | ALL)? selectItem (',' selectItem)*
      (FROM table join*)?
      (WHERE where=expression)?
      (GROUP BY groupBy+=expression (',' groupBy+=expression)*)?
      (HAVING having=expression)?
      (ORDER BY sortItem (',' sortItem)*)?
      (limit offset? | offset limit?)?
    ;

selectItem
    : (qualifier=identifier '.')? '*'                # allColumns
    | expression (AS label | alias=identifier)?      # singleColumn
    ;

table: (qualifier=identifier '.')? name=identifier (AS? alias=identifier)?;

join
    : (',' | CROSS JOIN) table
    | (INNER | LEFT OUTER?)? JOIN table (ON expression | USING '(' identifier ')')
    ;

sortItem: expression (ASC | DESC)? (NULLS (FIRST | LAST))?;

limit: LIMIT (ALL | value) | FETCH (FIRST | NEXT) primary? (ROW | ROWS) ONLY;

offset: OFFSET value (ROW | ROWS)?;

expression: conjunction (OR conjunction)*;

conjunction: negation (AND negation)*;

negation: NOT negation | comparison test?;

test: IS NOT? (NULL | TRUE | FALSE | UNKNOWN | DISTINCT FROM comparison);

comparison: predicate (operator=('=' | '<>' | '!=' | '<' | '<=' | '>' | '>=') predicate)?;

predicate: value (NOT? condition)?;

condition
    : BETWEEN lower=value AND upper=value                       # between
    | IN '(' select ')'                                         # inSubquery
    | IN '(' expression (',' expression)* ')'                   # inList
    | (LIKE | ILIKE) pattern=value (ESCAPE escape=STRING)?      # like
    ;

value
    : primary                                      # primaryValue
    | value '::' type                              # postfixCast
    | operator=('+' | '-') value                   # sign
    | value COLLATE identifier                     # collate
    | value operator=('*' | '/' | '%') value       # binary
    | value operator=('+' | '-') value             # binary
    | value operator='||' value                    # binary
    ;

primary
    : (NUMBER | STRING | TRUE | FALSE | NULL)                                   # literal
    | PARAMETER                                                                 # parameter
    | type STRING unit=intervalUnit?                                            # typedLiteral
    | CAST '(' expression AS type ')'                                           # cast
    | CASE operand=expression? when+ (ELSE otherwise=expression)? END           # case
    | EXISTS '(' select ')'                                                     # exists
    | identifier '(' (star='*' | arguments)? ')'
        (FILTER '(' WHERE filter=expression ')')?                               # call
    | (qualifier=identifier '.')? name=identifier                               # column
    | '(' select ')'                                                            # subquery
    | '(' expression ')'                                                        # parenthesized
    ;

// FROM and FOR separate the arguments of substring and extract.
arguments
    : (DISTINCT | ALL)? expression ((',' expression)+ | (FROM expression)? (FOR expression)?)
    ;

when: WHEN expression THEN expression;

intervalUnit: YEAR | MONTH | DAY | HOUR | MINUTE | SECOND;

type
    : name=identifier (VARYING | PRECISION)? ('(' NUMBER (',' NUMBER)? ')')?
      ((WITH | WITHOUT) TIME ZONE)?
    ;

identifier
    : IDENTIFIER | QUOTED_IDENTIFIER
    | ANALYZE | BY | ESCAPE | EXISTS | EXPLAIN | FILTER | FIRST | LAST | NEXT | NULLS
    | PRECISION | ROW | ROWS | TIME | UNKNOWN | VARYING | WITHOUT | ZONE
    | YEAR | MONTH | DAY | HOUR | MINUTE | SECOND
    ;

// After AS, PostgreSQL accepts reserved words too.
label
    : identifier | RESERVED_WORD
    | ALL | AND | ASC | CASE | DESC | END | FALSE | FROM | GROUP | IN | IS | LEFT | LIKE | LIMIT
    | NOT | NULL | OFFSET | ON | OR | ORDER | TRUE | WHEN
    ;

ALL: 'all'; ANALYZE: 'analyze'; AND: 'and'; AS: 'as'; ASC: 'asc'; BETWEEN: 'between'; BY: 'by';
CASE: 'case'; CAST: 'cast'; COLLATE: 'collate'; CROSS: 'cross'; DESC: 'desc'; DISTINCT: 'distinct';
ELSE: 'else'; END: 'end'; ESCAPE: 'escape'; EXISTS: 'exists'; EXPLAIN: 'explain';
FALSE: 'false'; FETCH: 'fetch'; FILTER: 'filter'; FIRST: 'first'; FOR: 'for';
FROM: 'from'; GROUP: 'group'; HAVING: 'having'; ILIKE: 'ilike'; IN: 'in'; INNER: 'inner'; IS: 'is';
JOIN: 'join'; LAST: 'last'; LEFT: 'left'; LIKE: 'like'; LIMIT: 'limit'; NEXT: 'next'; NOT: 'not';
NULL: 'null'; NULLS: 'nulls'; OFFSET: 'offset'; ON: 'on'; ONLY: 'only'; OR: 'or'; ORDER: 'order';
OUTER: 'outer'; PRECISION: 'precision'; ROW: 'row'; ROWS: 'rows'; SELECT: 'select';
THEN: 'then'; TIME: 'time'; TRUE: 'true'; UNKNOWN: 'unknown';
USING: 'using'; VARYING: 'varying'; WHEN: 'when'; WHERE: 'where'; WITH: 'with';
WITHOUT: 'without'; ZONE: 'zone';
YEAR: 'year'; MONTH: 'month'; DAY: 'day'; HOUR: 'hour'; MINUTE: 'minute'; SECOND: 'second';
