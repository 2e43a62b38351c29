# A retried COPY decoded its input for other columns

**Found by** an independent tester (a model).

**How it showed.** After a leader's crash, a streaming `COPY` and the migration that had waited behind it both succeeded. The `COPY` stored reinterpreted or shifted values.

**Cause.** The crash lost the table lock, so the migration committed first. The retry read the kept input under the new catalog.

**Fix.** The retry compares the names and the encodings of the copied columns with those of the first execution, and gives `40001` if they differ.

**Cost.** That includes harmless changes, such as a wider integer in a text `COPY`.

**Tests.** `TestRetriedCopyRefusesOtherColumns`, and test/bugs/clients/copy_retry_decodes_input_under_new_schema.
