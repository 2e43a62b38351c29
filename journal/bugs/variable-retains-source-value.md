# A variable retained the value that it is a part of

**Found by** an independent tester (a model), in the code.

**How it showed.** A routine that collected short prefixes of 60 texts of 4 MB in an array held 250 MB, with a charge of 1 kB.

**Cause.** A substring or an element shares the memory of its source, but is charged its own length.

**Fix.** A built-in function copies a result of less than half the size of its arguments, from 16 KiB on. An assignment copies a scalar of up to 16 KiB.
An array's element that reaches a variable only inside another array or a row, or that is larger, still shares its source. Only the watchdog bounds that.

**Cost.** Those copies.

**Tests.** `TestVariableDoesNotRetainTheSourceOfItsValue`, and "retained substrings" in test/containment.
