# A large read set forgot when a condition had held

**Found by** an independent tester (a model) of clients' histories.

**How it showed.** A transaction without read locks saw a key absent, by an `INSERT` that it then rolled back. It also saw another row of the commit that inserted that key, looked up over 4,096 keys, and committed.

**Cause.** A rolled-back condition remains as a read at the version of its check, which can precede the snapshot. Condensing the read set to spans dropped that version.

**Fix.** Reads of different versions are condensed separately. The other two places that combine or clear versions, the joining of a scan's pieces and a refresh, already respect them.

**Cost.** None.

**Tests.** `TestCondensedReadsKeepTheVersionOfACondition`.
