// The SELECT statements that PostgreSQL clients send to pg_catalog and information_schema.
// Queries of documents have their own grammar, in docfed-planner, whose Tokenizer is the lexer of
// both. The lexer rules here only name keywords, which are in lower case.
grammar Catalog;

tokens {
    IDENTIFIER, QUOTED_IDENTIFIER, STRING, NUMBER, PARAMETER, RESERVED_WORD, OTHER_OPERATOR, OTHER
}

statement : query EOF ;

query
    : (WITH RECURSIVE? commonTable (',' commonTable)*)? term union* orderBy?
      (LIMIT (ALL | limit=value))? (OFFSET offset=value)?
    ;

commonTable : name columnNames? AS '(' query ')' ;

columnNames : '(' name (',' name)* ')' ;

union : UNION ALL? term ;

term : select | VALUES '(' expressions ')' (',' '(' expressions ')')* ;

select
    : SELECT DISTINCT? item (',' item)* (FROM joinTree (',' joinTree)*)? (WHERE where=expression)?
      (GROUP BY groupBy=expressions)? (HAVING having=expression)?
    ;

item : (path '.')? star='*' | expression (AS label | name)? ;

joinTree : relation join* ;

join
    : CROSS JOIN relation
    | (INNER | (LEFT | RIGHT) OUTER?)? JOIN relation (ON expression | USING columnNames)
    ;

relation
    : LATERAL? path '(' expressions? ')' (WITH ORDINALITY)? alias?   # tableFunction
    | path alias?                                                    # table
    | LATERAL? '(' query ')' alias?                                  # derivedTable
    | '(' joinTree ')'                                               # nestedJoin
    ;

alias : AS? name columnNames? ;

orderBy : ORDER BY sortKey (',' sortKey)* ;

sortKey : expression (ASC | DESC)? (NULLS (FIRST | LAST))? ;

expressions : expression (',' expression)* ;

expression
    : comparison                                                                 # simple
    | expression IS NOT? (truth=(NULL | TRUE | FALSE) | DISTINCT FROM comparison) # test
    | NOT expression                                                             # not
    | expression symbol=AND expression                                           # logical
    | expression symbol=OR expression                                            # logical
    ;

comparison : predicate (comparator (predicate | quantified))? ;

comparator : '=' | '<>' | '!=' | '<' | '<=' | '>' | '>=' ;

quantified : (ANY | SOME | ALL) '(' (query | expression) ')' ;

predicate : value (NOT? condition)? ;

condition
    : BETWEEN value AND value                                        # between
    | IN '(' (query | expressions) ')'                               # in
    | (LIKE | ILIKE) (pattern=value (ESCAPE STRING)? | quantified)   # like
    ;

value
    : primary                                        # primaryValue
    | value '::' type                                # cast
    | value '[' expression ']'                       # subscript
    | symbol=('+' | '-') value                       # sign
    | value COLLATE path                             # collate
    | value symbol=('*' | '/' | '%') value           # binary
    | value symbol=('+' | '-') value                 # binary
    | value operator value                           # binary
    | value operator quantified                      # quantifiedValue
    ;

operator : OTHER_OPERATOR | OPERATOR '(' (name '.')? (OTHER_OPERATOR | comparator) ')' ;

primary
    : (NUMBER | STRING | TRUE | FALSE | NULL)                                      # literal
    | PARAMETER                                                                    # parameter
    | CASE operand=expression? (WHEN conditions+=expression THEN results+=expression)+
      (ELSE otherwise=expression)? END                                             # case
    | CAST '(' expression AS type ')'                                              # castCall
    | kind=(EXISTS | ARRAY)? '(' query ')'                                         # subquery
    | ARRAY '[' expressions? ']'                                                   # array
    | '(' expression ')' ('.' label)?                                              # parenthesized
    | path '(' (star='*' | arguments)? ')'
      (FILTER '(' WHERE filter=expression ')')? window?                            # call
    | path                                                                         # column
    ;

// BOTH, FROM and FOR separate the arguments of trim and substring.
arguments
    : DISTINCT? expression (',' expression)* orderBy?
    | BOTH? expression FROM expression (FOR expression)?
    ;

window : OVER '(' (PARTITION BY expressions)? orderBy? ')' ;

type
    : path suffix=(VARYING | PRECISION)? ('(' NUMBER (',' NUMBER)? ')')?
      (zone=(WITH | WITHOUT) TIME ZONE)? (array='[' ']')?
    ;

path : name ('.' label)* ;

name
    : IDENTIFIER | QUOTED_IDENTIFIER
    | ESCAPE | FILTER | FIRST | LAST | NULLS | ORDINALITY | PARTITION | PRECISION | RECURSIVE | TIME
    | VARYING | ZONE
    ;

// After AS and after a dot, every keyword is a name. The compiler refuses the other tokens.
label : ~'*' ;

ALL : 'all' ; AND : 'and' ; ANY : 'any' ; ARRAY : 'array' ; AS : 'as' ; ASC : 'asc' ;
BETWEEN : 'between' ; BOTH : 'both' ; BY : 'by' ; CASE : 'case' ; CAST : 'cast' ;
COLLATE : 'collate' ; CROSS : 'cross' ; DESC : 'desc' ; DISTINCT : 'distinct' ; ELSE : 'else' ;
END : 'end' ; ESCAPE : 'escape' ; EXISTS : 'exists' ; FALSE : 'false' ; FILTER : 'filter' ;
FIRST : 'first' ; FOR : 'for' ; FROM : 'from' ; GROUP : 'group' ; HAVING : 'having' ;
ILIKE : 'ilike' ; IN : 'in' ; INNER : 'inner' ; IS : 'is' ; JOIN : 'join' ; LAST : 'last' ;
LATERAL : 'lateral' ; LEFT : 'left' ; LIKE : 'like' ; LIMIT : 'limit' ; NOT : 'not' ;
NULL : 'null' ; NULLS : 'nulls' ; OFFSET : 'offset' ; ON : 'on' ; OPERATOR : 'operator' ;
OR : 'or' ; ORDER : 'order' ; ORDINALITY : 'ordinality' ; OUTER : 'outer' ; OVER : 'over' ;
PARTITION : 'partition' ; PRECISION : 'precision' ; RECURSIVE : 'recursive' ; RIGHT : 'right' ;
SELECT : 'select' ; SOME : 'some' ; THEN : 'then' ; TIME : 'time' ; TRUE : 'true' ;
UNION : 'union' ; USING : 'using' ; VALUES : 'values' ; VARYING : 'varying' ; WHEN : 'when' ;
WHERE : 'where' ; WITH : 'with' ; WITHOUT : 'without' ; ZONE : 'zone' ;
