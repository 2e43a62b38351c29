# Equally slow disks leave ranges without a leader

**Found by** an independent tester (a model).

**How it shows.** When all three disks take 0.7 s per sync, healthy leaders resign, and ranges have none for over 10 s. Reads get `57P03`, and writes `40003`.

**Cause,** as read in the code. A log write queues behind the syncs of the checkpoint, and so at times exceeds 1.5 s. `Store.isRequiredVoter` in `internal/storage/replica/tick.go` then takes
a node that leads any range out of service, because its peers are live, although they are as slow. It then drops votes too. An election needs several syncs in a row, during which the next
node drops out.

**Open.** No fix has been tried.

**Test.** The expected failure test/bugs/replication/equally_slow_disks_lose_leaders.
