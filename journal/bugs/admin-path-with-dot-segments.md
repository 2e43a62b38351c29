# A dot segment in an admin path addressed another resource

**Found by** an independent tester (a model) of the backup. `baltradb db snapshot delete shop ..` printed success and deleted the
database, with a tombstone.

**Cause.** `url.PathEscape` keeps `..`. `http.ServeMux` redirects an unclean path with the method kept, and the client followed. An empty name or `.`
had the same fault: deleting its operator login addressed the database `operator-login`.

**Fix.** The server answers 404 for a path with an empty or dot segment. The client sends no such path, since a proxy may normalize it too, and
follows no redirect. Escaping the dots was rejected, because proxies decode them.

**Cost.** A URL with a doubled slash gets 404 in place of a redirect.

**Tests.** `TestUncleanPathIsNotRedirected`, `TestClientAddressesOnlyTheNamedResource`, test/bugs/backup/snapshot_delete_deletes_database.
