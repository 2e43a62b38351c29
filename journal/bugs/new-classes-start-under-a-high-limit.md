# New classes of blocks started under a limit that others had earned

**Found by** an independent tester (a model), from failures of `TestAppsStoreConcurrentWrites/payload`.

**How it showed.** Eight writers of Payload created 100 documents, and then updated or deleted each. 9 of 24 runs got `40P01`. Release 808e25a9 failed in none of 30.

**Cause.** The [concurrency limit](../concurrency-limit.md) belongs to the database, and only a failure lowers it. The creations raised it to 14. The first eight updates and deletions were then admitted together, and their reads of whole tables deadlocked.

**Options.** A slow start per class would only postpone the deadlock, because these classes do conflict. A return to 808e25a9 would also restore its serialization of classes that rarely conflict.

**Fix.** A class first runs in the serial slot, one block at a time. The comparison of committed blocks from 808e25a9 keeps it there while it has pairs that could have deadlocked. After 32 queued blocks without such a pair, or 256 after one, only the limit applies.
A handover carries that count from cluster version 6 on. Before the finalization, the classes that it knows leave the serial slot.

**Failed attempt.** At first every new class took the serial slot. Another tester showed that blocks with a trace comment, an `IN` list or a generated cursor name then stay serial, at 50 blocks/s in place of 500, because each text is a class.
After about 32 new classes have queued, classes without an unsafe pair now skip the slot, for as long as at least one block in 65 has a new class. Only the limit protects them, as in 063643c6.

**Cost.** It was not measured.

- Each writing class runs its first 32 queued blocks alone, also after a crash of the leader, and all such classes of a database share the slot. A block that idles counts as 9.
- A class with frequent unsafe pairs stays serial, as in 808e25a9, so the gains of the limit for such classes are lost.

**Tests.** `TestNewClassesRunOneAtATimeUnderAHighLimit`, `TestClassStaysSerialWhileItsBlocksCouldDeadlock`, `TestVaryingClassesSkipTheSerialSlot`,
test/bugs/clients/payload_updates_get_40P01 and test/bugs/transactions/blocks_with_varying_first_statement_run_serially.
The fix also makes test/bugs/transactions/row_waiters_delay_unrelated_block pass: its read takes 6 s in place of 20 s. [The rest](row-waiters-outlast-lock-timeout.md) is open.

## Open

A block still loses the slot after 200 ms without a request. Payload got `40P01` in 1 of 4 runs with pauses of 350 ms, and in 2 of 24 runs on overloaded cores.

A longer timeout would hold up the other blocks behind each idle one, and was not tried. The expected failure is test/bugs/clients/payload_fails_after_client_pause.
CI runs the client applications after the simulations, which occupy all cores.

An app with many classes of long blocks is slow at first. In a test by an independent tester (a model), eight clients with 20 classes of 100 ms blocks ran about 10 blocks/s for 16 s, against 25 to 70 on 063643c6.
The expected failure is test/bugs/transactions/many_new_classes_start_serially.

Crediting each safe block to all waiting classes would not help: the clients reach each new class together, so any trial of several blocks per class keeps them serial.
Only a decision for the whole database would, such as a lower `varyingClassScore` for long blocks. That also ends the protection of an app like Payload with several collections. Neither was built.
