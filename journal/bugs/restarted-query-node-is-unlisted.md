# A query node that restarts without the system range is unlisted

**Found by** an independent tester (a model).

**How it showed.** A query node that restarted while the system range was down served sessions that other query nodes could not see, cancel or terminate.

**Cause.** A query node announced itself only once it had a new node ID, which the system range allocates.

**Fix.** From cluster version 6 on, it announces itself with the ID 0 if it has none after a second. The allocation runs beside the announcements, and the list of nodes tells query nodes apart by their locations.

**Cost.** None.

**Tests.** `TestDataPathServesWhileSystemRangeIsDown`; test/bugs/clients/restarted_query_node_is_unlisted.
