// The supported subset of PostgreSQL's SELECT, with PostgreSQL's operator precedence.
// Tokenizer is the lexer. The lexer rules here only name keywords, which are in lower case.
grammar Sql;

tokens {
    IDENTIFIER, QUOTED_IDENTIFIER, STRING, NUMBER, PARAMETER, RESERVED_WORD, OTHER_OPERATOR, OTHER
}

statement: explain? query ';'* EOF;

standaloneExpression: expression EOF;

explain: EXPLAIN (ANALYZE | '(' ANALYZE ')')?;

query: with? term queryTail;

// A subquery never starts with a parenthesis, so that two tokens distinguish it from an expression.
subquery: (with term | select | values) queryTail;

queryTail: setOperation* (ORDER BY sortItem (',' sortItem)*)? (limit offset? | offset limit?)?;

setOperation: (UNION | INTERSECT | EXCEPT) (ALL | DISTINCT)? term;

term: select | values | '(' query ')';

with: WITH RECURSIVE? commonTable (',' commonTable)*;

commonTable: identifier columnNames? AS (NOT? MATERIALIZED)? '(' query ')';

columnNames: '(' identifier (',' identifier)* ')';

values: VALUES row (',' row)*;

row: '(' expression (',' expression)* ')';

select
    : SELECT (DISTINCT (ON distinctOn=row)? | ALL)? selectItem (',' selectItem)*
      (FROM table join*)?
      (WHERE where=expression)?
      (GROUP BY groupBy+=groupItem (',' groupBy+=groupItem)*)?
    (HAVING having=expression)?
    (WINDOW namedWindow (',' namedWindow)*)?
  ;
// ROLLUP and CUBE are parsed as calls.
groupItem: '(' ')' | GROUPING SETS '(' groupItem (',' groupItem)* ')' | expression;

namedWindow: identifier AS window;
window
  : '(' identifier? (PARTITION BY expression (',' expression)*)?
    (ORDER BY sortItem (',' sortItem)*)? frame? ')'
  ;
frame: (ROWS | RANGE | GROUPS) (BETWEEN frameBound AND frameBound | frameBound);
frameBound: CURRENT ROW | (UNBOUNDED | value) (PRECEDING | FOLLOWING);

selectItem
    : qualifier? '*'                                 # allColumns
    | expression (AS label | alias=identifier)?      # singleColumn
    ;

qualifier: (identifier '.')+;

table
  : LATERAL? (qualifier? name=identifier | '(' query ')' | qualifier? functionName row)
    (AS? alias=identifier columnNames?)?
  ;

join
    : (',' | CROSS JOIN) table
    | (INNER | (LEFT | RIGHT | FULL) OUTER?)? JOIN table (ON expression | USING columnNames)
    ;

sortItem: expression (ASC | DESC)? (NULLS (FIRST | LAST))?;

limit: LIMIT (ALL | value) | FETCH (FIRST | NEXT) primary? (ROW | ROWS) ONLY;

offset: OFFSET value (ROW | ROWS)?;

expression: conjunction (OR conjunction)*;

conjunction: negation (AND negation)*;

negation: NOT negation | comparison test?;

test: IS NOT? (NULL | TRUE | FALSE | UNKNOWN | DISTINCT FROM comparison);

comparison
    : predicate (operator=('=' | '<>' | '!=' | '<' | '<=' | '>' | '>=') (predicate | quantified))?
    ;

quantified: (ANY | SOME | ALL) '(' (subquery | expression) ')';

predicate: value (NOT? condition)?;

condition
    : BETWEEN lower=value AND upper=value                                       # between
    | IN '(' subquery ')'                                                       # inSubquery
    | IN '(' expression (',' expression)* ')'                                   # inList
    | (LIKE | ILIKE) (pattern=value (ESCAPE escape=STRING)? | quantified)       # like
    ;

value
    : primary                                                                   # primaryValue
    | value '[' expression ']'                                                  # subscript
  | value '::' type                                                           # postfixCast
    | operator=('+' | '-') value                                                # sign
    | value COLLATE identifier                                                  # collate
    | value AT TIME ZONE value                                                  # atTimeZone
    | value operator='^' value                                                  # binary
    | value operator=('*' | '/' | '%') value                                    # binary
    | value operator=('+' | '-') value                                          # binary
    | value operator=('->' | '->>' | '#>' | '#>>' | '@>' | '<@' | '&&' | '?' | '?|' | '?&'
        | '||' | '@@' | '~' | '~*' | '!~' | '!~*' | '~~' | '~~*' | '!~~' | '!~~*')
        value                                                                   # binary
    | value operator=('~' | '~*' | '!~' | '!~*' | '~~' | '~~*' | '!~~' | '!~~*')
        quantified                                                              # quantifiedMatch
    ;

primary
    : (NUMBER | STRING | TRUE | FALSE | NULL)                                   # literal
    | PARAMETER                                                                 # parameter
    | type STRING unit=intervalUnit?                                            # typedLiteral
    | CAST '(' expression AS type ')'                                           # cast
    | CASE operand=expression? when+ (ELSE otherwise=expression)? END           # case
    | EXISTS '(' subquery ')'                                                   # exists
    | POSITION '(' value IN value ')'                                           # position
    | ARRAY ('[' (expression (',' expression)*)? ']' | '(' subquery ')')        # array
    | qualifier? functionName '(' (star='*' | arguments)? ')'
        (WITHIN GROUP '(' ORDER BY sortItem ')')? (FILTER '(' WHERE filter=expression ')')?
    (OVER (identifier | window))?                                           # call
    | qualifier? name=identifier                                                # column
    | '(' subquery ')'                                                          # scalarSubquery
    | '(' expression (',' expression)* ')'                                      # parenthesized
    ;

// FROM and FOR separate the arguments of substring, extract and trim.
arguments
    : (DISTINCT | ALL)? expression ((',' expression)+ | (FROM expression)? (FOR expression)?)
        (ORDER BY sortItem (',' sortItem)*)?
    | side=(BOTH | LEADING | TRAILING) (FROM expression | expression (FROM expression)?)
    ;

when: WHEN expression THEN expression;

intervalUnit: YEAR | MONTH | DAY | HOUR | MINUTE | SECOND;

type
    : qualifier? name=plainName (VARYING | PRECISION)? ('(' NUMBER (',' NUMBER)? ')')?
      ((WITH | WITHOUT) TIME ZONE)? (array='[' ']')?
    ;

functionName: plainName | LEFT | RIGHT;

identifier: plainName | EXISTS | POSITION | VALUES;

// A name that starts no construct of its own before a parenthesis.
plainName
    : IDENTIFIER | QUOTED_IDENTIFIER
    | ANALYZE | AT | BY | ESCAPE | EXPLAIN | FILTER | FIRST | LAST | MATERIALIZED | NEXT | NULLS
    | PRECISION | RECURSIVE | ROW | ROWS | TIME | UNKNOWN | VARYING | WITHOUT | ZONE | YEAR | MONTH | DAY | HOUR | MINUTE | SECOND
  | CURRENT | FOLLOWING | GROUPING | GROUPS | PARTITION | PRECEDING | RANGE | SETS | UNBOUNDED
  ;

// After AS, PostgreSQL accepts reserved words too.
label
    : identifier | RESERVED_WORD
    | ALL | AND | ASC | CASE | DESC | END | FALSE | FROM | GROUP | IN | IS | LEFT | LIKE | LIMIT
    | NOT | NULL | OFFSET | ON | OR | ORDER | TRUE | WHEN
    | ANY | ARRAY | BOTH | LEADING | RIGHT | SOME | TRAILING | UNION
  | EXCEPT | FULL | INTERSECT | LATERAL | OVER | WINDOW | WITHIN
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
ANY: 'any'; ARRAY: 'array'; AT: 'at'; BOTH: 'both'; LEADING: 'leading';
MATERIALIZED: 'materialized'; POSITION: 'position'; RECURSIVE: 'recursive'; RIGHT: 'right';
SOME: 'some'; TRAILING: 'trailing'; UNION: 'union'; VALUES: 'values';
CURRENT: 'current'; EXCEPT: 'except'; FOLLOWING: 'following'; FULL: 'full'; GROUPING: 'grouping';
GROUPS: 'groups'; INTERSECT: 'intersect'; LATERAL: 'lateral'; OVER: 'over'; PARTITION: 'partition';
PRECEDING: 'preceding'; RANGE: 'range'; SETS: 'sets'; UNBOUNDED: 'unbounded'; WINDOW: 'window';
WITHIN: 'within';
