package differential

import (
	"fmt"
	"strings"
)

// This file generates writes whose volatile functions read the statement's earlier writes. The rows of a group are interchangeable,
// and every join is a left or lateral one, so that the counts by group depend on neither the order of rows nor that of joins.

// GenerateVolatileSchema returns the statements that precede those of GenerateVolatileWrite.
func (g *Generator) GenerateVolatileSchema() []Statement {
	return makeWrites([]string{
		// A hash or merge join could read its volatile input before the first write.
		"SET enable_hashjoin = off", "SET enable_mergejoin = off",
		"CREATE TABLE task (id int PRIMARY KEY, group_id int, is_done boolean DEFAULT false)",
		"CREATE TABLE tag (id int PRIMARY KEY, group_id int)", "CREATE INDEX ON tag (group_id)",
		"CREATE TABLE result (group_id int, number bigint)",
		fmt.Sprintf("INSERT INTO task SELECT id, id %% 5 FROM generate_series(1, %d) id", 10+g.values.IntN(50)),
		"INSERT INTO tag SELECT id, id % 4 FROM generate_series(1, 10) id",
		"CREATE FUNCTION count_results(int) RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM result WHERE group_id = $1); END'",
		"CREATE FUNCTION add_tag(int) RETURNS boolean LANGUAGE sql AS 'INSERT INTO tag SELECT max(id) + 1, $1 FROM tag RETURNING true'",
		"CREATE FUNCTION count_open_tasks(int) RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM task WHERE group_id = $1 AND NOT is_done'",
	})
}

// GenerateVolatileWrite returns a transaction that writes, reads the counts by group, and rolls back.
func (g *Generator) GenerateVolatileWrite() []Statement {
	write := g.drawVolatileInsert()
	if g.hasChance(30) {
		write = fmt.Sprintf("%s WHERE count_open_tasks(group_id) > %d RETURNING group_id, count_open_tasks(group_id), %s",
			pick(g.shape, split("DELETE FROM task s; UPDATE task s SET is_done = true")), g.values.IntN(6), g.drawGroupValue())
	}
	return makeWrites([]string{"BEGIN", write, "TABLE result", "SELECT group_id FROM tag", "SELECT group_id, is_done FROM task", "ROLLBACK"})
}

// drawGroupValue returns an expression that has one value for each s.group_id.
func (g *Generator) drawGroupValue() string {
	return pick(g.shape, split("0; (SELECT count(*) FROM tag WHERE group_id = s.group_id); (SELECT group_id FROM tag WHERE id = s.group_id)"))
}

func (g *Generator) drawVolatileInsert() string {
	filter := fmt.Sprintf(" WHERE count_results(s.group_id) < %d", 1+g.values.IntN(8))
	source, number := "task s", "count_results(s.group_id)"
	switch g.shape.IntN(4) {
	case 3:
		// The joins must not see the tags that their left input adds.
		source = "(SELECT * FROM task WHERE add_tag(group_id) OFFSET 0) s"
	case 0:
		source, filter = "(SELECT * FROM task s"+filter+") s", ""
	case 1:
		source, number = "(SELECT group_id, count_results(group_id) AS number FROM task) s", "s.number"
	}
	var joins strings.Builder
	for index := range g.shape.IntN(3) {
		fmt.Fprintf(&joins, pick(g.shape, []string{
			" LEFT JOIN tag t%[1]d ON t%[1]d.id = s.group_id", " LEFT JOIN tag t%[1]d ON t%[1]d.group_id = s.group_id",
			" LEFT JOIN tag t%[1]d ON t%[1]d.id + 0 = s.group_id", " CROSS JOIN LATERAL generate_series(1, s.group_id) t%d",
			" LEFT JOIN LATERAL (SELECT FROM tag WHERE group_id = s.group_id LIMIT 2) t%d ON true",
			" LEFT JOIN LATERAL (SELECT FROM tag WHERE group_id = s.group_id AND count_open_tasks(group_id) > 3) t%d ON true",
			" LEFT JOIN (SELECT * FROM tag WHERE count_open_tasks(group_id) > 3) t%[1]d ON t%[1]d.group_id = s.group_id",
		}), index)
	}
	query := fmt.Sprintf("SELECT s.group_id, %s + %s AS number FROM %s%s%s", number, g.drawGroupValue(), source, joins.String(), filter)
	if g.hasChance(30) {
		return "MERGE INTO result USING (" + query + ") m ON false WHEN NOT MATCHED THEN INSERT VALUES (m.group_id, m.number)"
	}
	return "INSERT INTO result " + query
}
