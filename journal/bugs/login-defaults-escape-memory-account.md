# Login defaults escaped the memory account

**Found by** an independent tester (a model).

**How it showed.** The default settings of idle sessions exceeded their databases' memory limits, and took a query node past its `--memory`.

**Cause.** Each login copies the defaults, and their charge could not fail. The copy that `RESET` restores had no charge once the session changed a setting.

**Fix.** A login reserves its settings beyond 32 KiB, and an idle session is also charged for that copy.

**Cost.** A login with such defaults gets `53200` if its database's memory is full.

**Tests.** `TestDefaultSettingsAreChargedAtLogin`, "retained default settings" in test/containment, and containment/login_defaults_escape_memory_account.
