"""Promise: transactions are serializable. No fault is involved.

Three autocommit statements run on one account:

  close:  closes the account, and writes its final report, only if neither table has a hold on it;
  place:  inserts a hold into recent_hold, only if the account is open;
  move:   moves the hold from recent_hold to archived_hold.

In every serial order, the account ends open with one hold, or closed without one. `place` commits while `close` runs, and
`move` commits while `close` validates its reads. With CONTROL=1, `move` runs only after `close` has returned.
"""
import threading
import time

from cluster import Cluster, IS_CONTROL, run_case, wait_until

ARCHIVED_ROW_COUNT = 300_000
MOVE_DELAYS = [0.2, 0.3, 0.15, 0.4, 0.1, 0.5]

SCHEMA = f"""
CREATE TABLE account (id int PRIMARY KEY, is_closed boolean NOT NULL DEFAULT false);
CREATE TABLE recent_hold (id int PRIMARY KEY, account_id int);
CREATE TABLE archived_hold (id int PRIMARY KEY, account_id int);
CREATE TABLE report (account_id int, page int, body text, PRIMARY KEY (account_id, page));
CREATE SEQUENCE progress;
INSERT INTO account SELECT generate_series(1, 100);
INSERT INTO archived_hold SELECT g, 0 FROM generate_series(1001, 1000 + {ARCHIVED_ROW_COUNT}) g;
CREATE FUNCTION close_account(target int) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  IF (SELECT count(*) FROM archived_hold WHERE account_id = target) > 0 THEN RETURN false; END IF;
  -- Further reads, which make the validation longer.
  FOR other IN 1..30 LOOP PERFORM count(*) FROM archived_hold WHERE account_id = -other; END LOOP;
  IF (SELECT count(*) FROM recent_hold WHERE account_id = target) > 0 THEN RETURN false; END IF;
  PERFORM nextval('progress');  -- The sequence and the sleep only synchronize this script.
  PERFORM pg_sleep(0.5);
  UPDATE account SET is_closed = true WHERE id = target;
  -- More than 1 MiB of writes, so the commit has two phases.
  INSERT INTO report SELECT target, page, repeat('x', 300000) FROM generate_series(1, 4) page;
  PERFORM nextval('progress');
  RETURN true;
END $$
"""
PLACE_HOLD = "INSERT INTO recent_hold SELECT id, id FROM account WHERE id = %s AND NOT is_closed"
MOVE_HOLD = "WITH moved AS (DELETE FROM recent_hold WHERE id = %s RETURNING *) INSERT INTO archived_hold SELECT * FROM moved"


def check():
    with Cluster() as cluster:
        cluster.create_database("bank")
        closer, other = cluster.connect("bank", 0), cluster.connect("bank", 1)
        other.execute(SCHEMA)
        other.execute("SELECT nextval('progress')")
        other.execute("VACUUM")

        def get_progress():
            return other.execute("SELECT last_value FROM progress").fetchone()[0]

        for account_id, move_delay in enumerate(MOVE_DELAYS * 2, 1):
            start_progress = get_progress()
            close_thread = threading.Thread(target=closer.execute, args=("SELECT close_account(%s)", [account_id]))
            close_thread.start()
            wait_until(lambda: get_progress() > start_progress, description="the reads of close_account")
            placed_count = other.execute(PLACE_HOLD, [account_id]).rowcount
            # A write of another account's hold, which makes the validation scan archived_hold.
            other.execute("INSERT INTO archived_hold VALUES (%s, 0)", [-account_id])
            while close_thread.is_alive() and get_progress() < start_progress + 2:
                pass
            if IS_CONTROL:
                close_thread.join()
            time.sleep(move_delay)
            other.execute(MOVE_HOLD, [account_id])
            close_thread.join()
            is_closed, hold_count = other.execute(
                "SELECT is_closed, (SELECT count(*) FROM archived_hold WHERE id = account.id) FROM account WHERE id = %s", [account_id]).fetchone()
            print(f"account {account_id}: move_delay {move_delay} s, placed_count {placed_count}, is_closed {is_closed}, hold_count {hold_count}")
            if is_closed and hold_count:
                return f"account {account_id} is closed and has a hold, which no serial order gives"


run_case(check)
