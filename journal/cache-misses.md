# Cache misses of a statement

## Problem

With 200 databases and 400 connections, a statement took the query node twice the user time of the same statement on one database. No function had
more than 2% of the profile. By source line, the samples sat on the first load from each object, at about 0.25 µs each.
