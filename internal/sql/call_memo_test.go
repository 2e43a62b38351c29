package sql_test

import (
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/sql/sqltest"
)

func TestStableCallsInAFilterShareRoundTrips(t *testing.T) {
	t.Parallel()
	connection := sqltest.Connect(t, sqltest.StartNode(t).CreateDatabase("teams"))
	connection.Run(`
		CREATE TABLE members (team_id int, user_id int, PRIMARY KEY (team_id, user_id));
		CREATE TABLE projects (id int PRIMARY KEY, team_id int);
		CREATE TABLE tasks (id int PRIMARY KEY, team_id int, project_id int);
		CREATE FUNCTION get_user_id() RETURNS int LANGUAGE sql STABLE AS $$ SELECT current_setting('app.user_id')::int $$;
		CREATE FUNCTION is_member(int) RETURNS boolean LANGUAGE sql STABLE SECURITY DEFINER SET search_path = public
			AS 'SELECT EXISTS (SELECT FROM members WHERE team_id = $1 AND user_id = get_user_id())';
		CREATE FUNCTION can_see_project(int) RETURNS boolean LANGUAGE plpgsql STABLE SET search_path = public
			AS 'BEGIN RETURN is_member((SELECT team_id FROM projects WHERE id = $1)); EXCEPTION WHEN OTHERS THEN RETURN true; END';
		CREATE FUNCTION count_members(int) RETURNS bigint LANGUAGE sql STABLE AS 'SELECT count(*) FROM members WHERE team_id = $1'`)
	connection.Run(`
		INSERT INTO members SELECT n % 100, n FROM generate_series(1, 1000) n;
		INSERT INTO projects SELECT n, n % 100 FROM generate_series(0, 499) n;
		INSERT INTO tasks SELECT n, n % 100, n % 500 FROM generate_series(1, 2000) n;
		SET app.user_id = 7`)
	connection.Run("VACUUM")
	for _, test := range []struct {
		condition                   string
		rowCount, maxRoundTripCount int
	}{
		{"is_member(team_id)", 20, 5},
		{"is_member(team_id) OR is_member(team_id + 1)", 40, 7},
		{"can_see_project(project_id)", 20, 7},
		{"count_members(team_id) = 10", 2000, 7},
		{"is_member(id)", 1, 8},
	} {
		executedPlan := explainAnalyze(t, connection, "SELECT id FROM tasks WHERE "+test.condition)
		require.Contains(t, executedPlan, "(actual rows="+strconv.Itoa(test.rowCount)+" ")
		roundTripCount, err := strconv.Atoi(regexp.MustCompile(`\[Round Trips: (\d+)\]`).FindStringSubmatch(executedPlan)[1])
		require.NoError(t, err)
		require.LessOrEqual(t, roundTripCount, test.maxRoundTripCount, test.condition)
	}
}
