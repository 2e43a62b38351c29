# `America/Havana` differs from the reference server

**Found by** a comparison with PostgreSQL 17.

**How it showed.** Times in the winter of 2026 differ from those of PostgreSQL 17.10.

**Cause.** The built-in zone rules are newer than that server's. This is no bug, so nothing changed.
