# Regular expressions

**Problem.** A costly pattern must not hold a CPU slot, a match must stop when its statement is canceled or throttled, and
groups must hold what PostgreSQL puts in them.

| Option | Finding |
| --- | --- |
| Go's `regexp` alone | Linear time, but a 10,000-state pattern on a long string is still seconds in one call. It has no lookaround or back references, which 61 statements of PostgreSQL's regression files use, as do password checks. |
| dlclark/regexp2 | Has both, but can be stopped only by a timeout, not by the meter. Not built. |
| `regexp`, with a backtracking matcher over `regexp/syntax` trees for the rest | Built first. Groups followed Perl's rules: `(a\|ab)(c\|bcd)(d*)` on `abcd` gave `a, bcd` where PostgreSQL gives `ab, c, d`. Go's parser also merges and factors the tree, which loses the structure that PostgreSQL's rules depend on. Removed by "Assign regular-expression groups by PostgreSQL's rules". |
| An own parser and automaton, with `regexp` finding the overall match where it can | Chosen. |

PostgreSQL fixes the bounds of the whole match, and then gives each part the longest or shortest text that lets the rest
match. The automaton has edges in both directions, so one backward pass over the right part and one forward pass over the
left part find each boundary in linear time. A back reference is approximated by a copy of its group and verified afterwards.

| One match in a 52-byte text, µs | Backtracking matcher | Automaton |
| --- | --- | --- |
| `[A-Z]\w+ \d+` | 1.1 | 1.0 |
| `([\w.]+)@([\w.]+)`, with groups | 1.1 | 6.8 |
| `^(?=.*[A-Z])(?=.*\d).{8,}$`, with its bounds | 7.2 | 17.9 |

`~` needs neither groups nor bounds, and skips that work. The matcher's limit of 50,000 repeated characters is gone.

Of 15,000 random patterns with nested groups, all quantifiers, lookaround and back references, 153 gave another result than
PostgreSQL 17.10. All but one of the 152 with other rows have a back reference, nearly always inside `{2}` or `{2,}`; in those that were read,
PostgreSQL mostly misses a match (`'' ~ '(?:(a.||b*)*?(\1*)a?){2,}'`). The one without is `((){1,1}?)?`, whose `?` PostgreSQL drops.

A Go match whose worst case is short runs directly. A longer one reads its input through an `io.RuneReader` that steps the
meter. `regexp` cannot start at an offset, and cutting the string breaks `^` in global matches, so a
second program first consumes the preceding character.

Wrong guess: Go's ASCII `\W` and `\b` would be close enough. `[\W_]+`, the usual way to make a slug, then removed accented
letters. Negated classes are now expanded to ranges, and word boundaries use the automaton.
