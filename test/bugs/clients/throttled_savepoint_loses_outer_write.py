"""SAVEPOINT gets 53400, so Active Record reports the commit of an outer transaction that was rolled back.

The app saves an order, and an optional audit row in a nested transaction whose errors it rescues. Three runaway queries exhaust a hard
budget before the nested transaction starts. In the control they do so after SAVEPOINT, and the order is committed. Needs ruby-activerecord and ruby-pg.
"""
import concurrent.futures
import contextlib
import subprocess

import psycopg

from cluster import IS_CONTROL, LARGE_BUDGET, Cluster, run_case

RUNAWAY_COUNT = 3
APPLICATION = """
require 'active_record'
$stdout.sync = true
ActiveRecord::Base.establish_connection(ARGV[0])
class Order < ActiveRecord::Base; after_commit { puts 'after_commit' }; end
class Audit < ActiveRecord::Base; end
def wait_for_debt = (puts 'ready'; $stdin.gets)
is_control = ARGV[1] == 'True'
Audit.create!
Order.transaction do
  Order.create!
  wait_for_debt unless is_control
  begin
    Audit.transaction(requires_new: true) do
      Audit.create!
      wait_for_debt if is_control
      Audit.create!
    end
  rescue ActiveRecord::StatementInvalid => error
    puts "rescued #{error.cause.class}"
  end
end
puts 'committed'
"""


def run_until_throttled(connection):
    with connection, contextlib.suppress(psycopg.errors.ConfigurationLimitExceeded):
        connection.execute("SELECT count(md5(a::text)) FROM generate_series(1, 1000000000000) a")


def check():
    with Cluster() as cluster:
        cluster.create_database("shop", budget={"ru_per_second": 1000, "burst_ru": 100_000})
        with cluster.connect("shop") as connection:
            connection.execute("CREATE TABLE orders (id serial PRIMARY KEY); CREATE TABLE audits (id serial PRIMARY KEY)")
            application = subprocess.Popen(["ruby", "-W0", "-e", APPLICATION, cluster.get_url("shop"), str(IS_CONTROL)],
                                           stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
            assert application.stdout.readline() == "ready\n"
            with concurrent.futures.ThreadPoolExecutor(RUNAWAY_COUNT) as pool:
                list(pool.map(run_until_throttled, [cluster.connect("shop") for _ in range(RUNAWAY_COUNT)]))
            output = application.communicate("\n", timeout=150)[0].splitlines()
        cluster.call_admin("PATCH", "/v1/databases/shop", {"budget": LARGE_BUDGET})
        with cluster.connect("shop", 1) as connection:
            order_count = connection.execute("SELECT count(*) FROM orders").fetchone()[0]
        print("application output:", output, "orders:", order_count)
        if "committed" in output and order_count != 1:
            return "Active Record reported a commit and ran after_commit, but the order does not exist"


run_case(check)
