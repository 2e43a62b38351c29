# Back references matched more than in PostgreSQL

**Found by** a comparison with PostgreSQL 17. Its sources were independent testers (models), PostgreSQL's regression files and the manual's lists of
differences; which one found this bug was not recorded.

**How it showed.** Regular expressions matched where PostgreSQL finds no match.

**Cause.** Its matcher misses matches of a back reference in a group that must repeat, or to another alternative.

**Fix.** The statement gives `0A000` for those two constructs.

**Random inputs.** 166 of 20,000 patterns with back references differed from PostgreSQL 17. Afterwards 3 of 40,000 did, until the
[fix of `{1,1}`](regex-repeats-empty-group.md), and 7,482 were refused. Of 40,000 calls of six functions with all kinds of patterns, none differs and 3,145 are refused.

**Tests.** `TestStatementsWhoseResultWouldDifferAreRefused`.
