# Regular expressions

**Problem.** A costly pattern must not hold a CPU slot, and a match must stop when its statement is canceled or throttled.

| Option | Finding |
| --- | --- |
| Go's `regexp` alone | Linear time, but a 10,000-state pattern on a long string is still seconds in one call. It has no lookaround or back references, which 61 statements of PostgreSQL's regression files use, as do password checks. |
| dlclark/regexp2 | Has both, but can be stopped only by a timeout, not by the meter. Not built. |
| `regexp`, with a small backtracking matcher over `regexp/syntax` trees for the rest | Chosen. |

A match whose worst case is short runs directly. A longer one reads its input through an `io.RuneReader` that steps the
meter. `regexp` cannot start at an offset, and cutting the string breaks `^` in global matches, so a
second program first consumes the preceding character.

Leftmost-longest matching gives PostgreSQL's overall match, once a non-greedy first quantifier switches it off. Groups
follow Perl's rules, so four regression statements that mix greedy and non-greedy groups differ.

Wrong guess: Go's ASCII `\W` and `\b` would be close enough. `[\W_]+`, the usual way to make a slug, then removed accented
letters. Negated classes are now expanded to ranges, and word boundaries use the backtracking matcher.
