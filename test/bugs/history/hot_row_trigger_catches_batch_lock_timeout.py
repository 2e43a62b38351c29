"""Promise, without any fault: a wait lasts until the holder ends or lock_timeout, which is not set here.

Several connections update one row. Its trigger maintains a total in another table, inside a block with EXCEPTION WHEN OTHERS.
Another transaction holds that total's row for 0.5 s. Every acknowledged update must be in the total, as in PostgreSQL.
With CONTROL=1, each connection updates a row of its own.
"""
import concurrent.futures
import time

from cluster import Cluster, IS_CONTROL, run_case

CONNECTION_COUNT, DURATION = 4, 2


def repeat_update(connection, post_id):
    """Returns the number of acknowledged updates, and the warnings."""
    warnings, update_count, deadline = [], 0, time.monotonic() + DURATION
    connection.add_notice_handler(lambda notice: warnings.append(notice.message_primary))
    while time.monotonic() < deadline:
        update_count += connection.execute("UPDATE post SET like_count = like_count + 1 WHERE id = %s", [post_id]).rowcount
    return update_count, warnings


def check():
    with Cluster() as cluster, concurrent.futures.ThreadPoolExecutor(CONNECTION_COUNT) as pool:
        cluster.create_database("shop")
        editor = cluster.connect("shop")
        editor.execute("""
            CREATE TABLE author (id int PRIMARY KEY, name text, like_count int);
            CREATE TABLE post (id int PRIMARY KEY, author_id int, like_count int);
            CREATE FUNCTION count_like() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                UPDATE author SET like_count = like_count + 1 WHERE id = NEW.author_id;
                RETURN NEW;
            EXCEPTION WHEN OTHERS THEN
                RAISE WARNING 'count_like failed: %', SQLERRM;
                RETURN NEW;
            END $$;
            CREATE TRIGGER count_like AFTER UPDATE ON post FOR EACH ROW EXECUTE FUNCTION count_like();
            INSERT INTO author VALUES (1, 'a', 0);
            INSERT INTO post SELECT g, 1, 0 FROM generate_series(0, 9) g""")
        futures = [pool.submit(repeat_update, cluster.connect("shop", index % 2), index if IS_CONTROL else 0) for index in range(CONNECTION_COUNT)]
        time.sleep(0.5)
        with editor.transaction():
            editor.execute("UPDATE author SET name = 'b' WHERE id = 1")
            time.sleep(0.5)
        update_count = sum(future.result()[0] for future in futures)
        warnings = {warning for future in futures for warning in future.result()[1]}
        post_total, author_total = editor.execute("SELECT (SELECT sum(like_count) FROM post), like_count FROM author").fetchone()
        print(f"acknowledged {update_count}, posts {post_total}, author {author_total}, warnings {warnings}")
        if not update_count == post_total == author_total:
            return f"the trigger's write is missing for {update_count - author_total} acknowledged updates"


run_case(check)
