# PL/pgSQL: an own parser, and closures over a frame

## Problem

Most generated schemas with a trigger run it on every update, and a loop in a routine must not stall a shared node.

## Parser

| Option | Outcome |
| --- | --- |
| libpg_query's PL/pgSQL parser | Rejected after reading its source. It has no catalog, so it gives every parameter the type `unknown` and compiles every function as returning `void`. It returns JSON, and it checks its input with `assert`, which would end the process. |
| Recursive descent on the SQL lexer | Chosen. Embedded SQL still goes through PostgreSQL's grammar, behind the same guard as any query. |

A body becomes a tree of closures, shared through the plan cache. The frame's variables are the parameters of every
embedded statement, so nothing is copied by name at run time. A `$n` beyond the routine's parameters is rejected before
binding: it would reach a local variable with an inferred type, and a value carries no type of its own.

## Expressions

`BenchmarkRoutineLoop`, three alternating runs on a busy machine, ns per iteration:

| Evaluation | Runs |
| --- | --- |
| A pooled cursor over `SELECT expression` | 317, 218, 203 |
| The expression's closure alone | 176, 192, 151 |

PostgreSQL takes 45 to 102 ns. What remains is the check that the cached plan is still valid, and the pool.

## Exceptions

Violations normally surface at commit, after the block that should catch them. A block with `EXCEPTION` therefore
verifies pending conditions on entry and after each write inside it, at one round trip each. Other blocks pay nothing.
