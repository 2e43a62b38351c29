# A small corrupt table stops its node

**Found by** an independent tester (a model).

**How it showed.** One flipped bit in a row of a small table file stops the node, again after each start, although two peers have the row.

**Cause.** The placeholder for a whole table held the table's first key uncompressed, and padded its value to the file's size. No padding fits if that key is
longer than the file, nor for some sizes with any key.

**Fix.** The placeholder has no key, so it is smaller than any table, and a gap before its footer gives it the exact size. The node also hands over its leaderships
before it replaces a table and reopens its engine.

**Cost.** The replacement starts 1 s later.

**Tests.** `TestTableOfAnySizeIsReplaced`, test/bugs/operations/small_corrupt_table_stops_node.
