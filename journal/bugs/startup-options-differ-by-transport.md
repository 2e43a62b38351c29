# Startup options are changed, dropped or not validated

**Found by** independent testers (models).

**How it shows.** A value in `options` ends at a non-ASCII space, and keeps a backslash. Over HTTP, a semicolon drops all options, and invalid UTF-8 reaches `current_setting` and so a table.

**Cause.** Each transport prepared the parameters by itself, and the parser ignored every word that it did not understand.

**Fix.** The transports pass the parameters as they arrive. `Values.WithStartupParameters` splits them as PostgreSQL does, validates their encoding, and refuses any other word than a setting or a routing hint.

**Cost.** A login with a malformed option, or with invalid UTF-8 outside `application_name`, now fails.

**Tests.** `TestOptionsAreEqualOnAllTransports`, test/bugs/clients/startup_options_lose_values and test/bugs/roles/http_option_stores_invalid_utf8.
