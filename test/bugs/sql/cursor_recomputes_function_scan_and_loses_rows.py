"""A started cursor keeps the rows of a function in FROM after a change of the role (docs/sql.md).

CONTROL=1 keeps the role.
"""
from cluster import IS_CONTROL, Cluster, run_case

SET_ROLE = "RESET ROLE" if IS_CONTROL else "SET LOCAL ROLE member"
SCHEMA = """
CREATE TABLE notes AS SELECT generate_series(1, 3) AS id;
ALTER TABLE notes ENABLE ROW LEVEL SECURITY;
CREATE POLICY first_note ON notes USING (id = 1);
CREATE ROLE member;
GRANT member TO CURRENT_USER;
GRANT SELECT ON notes TO member;
CREATE FUNCTION list_notes() RETURNS SETOF int LANGUAGE plpgsql STABLE AS 'BEGIN RETURN QUERY SELECT id FROM notes ORDER BY id; END';
CREATE FUNCTION open_notes() RETURNS void LANGUAGE plpgsql SECURITY DEFINER AS $$
DECLARE listed refcursor := 'listed';
BEGIN
  OPEN listed SCROLL FOR SELECT * FROM list_notes();
  MOVE FORWARD ALL IN listed;
  MOVE ABSOLUTE 0 IN listed;
END $$"""
SCENARIOS = {
    "rewound by a definer": (f"{SET_ROLE}; SELECT open_notes()", [(1,), (2,), (3,)]),
    "SCROLL": (f"DECLARE listed SCROLL CURSOR FOR SELECT * FROM list_notes(); FETCH listed; {SET_ROLE}", [(2,), (3,)]),
    "WITH HOLD": (f"DECLARE listed CURSOR WITH HOLD FOR SELECT * FROM list_notes(); FETCH listed; {SET_ROLE}; COMMIT", [(2,), (3,)]),
}


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        cluster.connect("shop").execute(SCHEMA)
        violations = []
        for name, (setup, expected_rows) in SCENARIOS.items():
            with cluster.connect("shop") as connection:
                connection.execute("BEGIN; " + setup)
                if (rows := connection.execute("FETCH ALL listed").fetchall()) != expected_rows:
                    violations.append(f"{name}: expected {expected_rows}, got {rows}")
        return "; ".join(violations)


run_case(check)
