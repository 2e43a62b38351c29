# A replaced password still runs queries over HTTP

**Found by** an independent tester (a model).

**How it shows.** Each spelling of a connection string that was once valid runs one more query. It gets `28P01`, but its response time discloses rows that were written after the replacement.

**Cause.** A request ran on a remembered login while its password was checked, and only its output and effects waited for the check.

**Fix.** Every request reads the header and checks the password before it opens a session. The remembered logins, the waits in the executor and the digest in home's replies are deleted. A query node of 063643c6 takes a reply without
the digest as unconfirmed and reads the header, so the messages need no cluster version.

**Cost.** One more round trip and one more request to storage for each HTTP read, and a request leaves the event loop for its login. On loopback, on a busy machine, the median of a read by key on one keep-alive connection
was 0.47, 0.58 and 0.50 ms before, and 0.64, 0.64 and 0.60 ms after, in alternating runs.

**Tests.** `TestRequestWithReplacedPasswordReadsNothing` and test/bugs/clients/replaced_password_runs_http_queries.
