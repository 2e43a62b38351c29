# PBKDF2 iterations of password verifiers

**Problem.** SCRAM runs PBKDF2 once per creation (on the server) and once per login (on the client; on the server for
the Neon endpoints, which send cleartext). Creation should reach 10,000/s, and an idle database's first query 5 ms.

| Iterations | One verifier (`go test -bench MakeVerifier ./internal/tenant`, AMD EPYC) | Cores at 10,000 creations/s |
| --- | --- | --- |
| 1 | 6 µs | 0.06 |
| 4,096 | 694 µs | 7 |

A generated password has 130 random bits, so stretching adds nothing to it. The first plan was 1 iteration for
generated passwords and 4,096 for chosen ones. Two findings reversed it.

1. **Drivers.** pgx 5.13 and node-postgres accept any positive count (read in their source). But Bun's SQL client
   rejects counts below 4,096 (oven-sh/bun pull request 38133), so did the SCRAM library of pgjdbc (ongres/scram issue
   20), xdg-go/scram's client does by default, and node-postgres has an open request to do so (node-postgres#3655).
2. **The count is sent before the proof.** With two counts in use, the count that a missing database pretends to have
   differs from that of some real ones, so a wrong password and a missing database are no longer indistinguishable.

**Decision.** 4,096 everywhere by default. Creation is stateless and spreads over the query nodes, and 0.7 ms fits in
the 5 ms of a first query. `--generated-password-iterations 1` takes the gain where all passwords are generated and
all drivers are known; missing databases then pretend to have that count too.

Cleartext checks are cached by a keyed digest of verifier and password. Failures are cached too, because the common
failure is an app that retries an outdated password in a loop, and failed logins are charged to nobody.
