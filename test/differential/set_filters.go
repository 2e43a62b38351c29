package differential

import "fmt"

// GenerateSetFilters returns a schema and count queries that filter the result of set operations. Equal values have one spelling in
// the left table and another in the right one. A filter tells them apart only above EXCEPT, whose rows come from the left.
func (g *Generator) GenerateSetFilters(count int) []Statement {
	const fill = "CREATE TABLE %s AS SELECT n %% %d AS size, (n %% 3)::numeric(3, %d) AS amount, n %% 2 * interval '%s' AS period FROM generate_series(0, %d) n"
	texts := []string{
		fmt.Sprintf(fill, "left_row", 2+g.values.IntN(4), 1, "1 mon", 5+g.values.IntN(10)),
		fmt.Sprintf(fill, "right_row", 2+g.values.IntN(4), 2, "30 days", 1+g.values.IntN(5)),
		"INSERT INTO left_row VALUES (NULL, NULL, NULL)",
	}
	for range count {
		filters := split("size > 1; size IS NULL; amount = 1 OR size = 2; period >= '30 days'; size NOT IN (0, 2); size IN (SELECT size FROM right_row)")
		operator := pick(g.shape, split("UNION; UNION ALL; INTERSECT; INTERSECT ALL; EXCEPT; EXCEPT ALL; EXCEPT"))
		query := "TABLE left_row " + operator + " TABLE right_row"
		if operator == "EXCEPT" || operator == "EXCEPT ALL" {
			filters = append(filters, split("amount::text = '1.0'; scale(amount) = 1; extract(month FROM period) = 1")...)
		}
		switch g.shape.IntN(4) {
		case 0:
			// The division fails for the removed rows.
			query, filters = "("+query+") EXCEPT SELECT * FROM (TABLE left_row UNION TABLE right_row) u WHERE size = 0", append(filters, "10 / size > 3")
		case 1:
			query = "(" + query + ") UNION ALL SELECT * FROM left_row WHERE size = 1"
		}
		filter := pick(g.shape, filters)
		if g.hasChance(30) {
			filter = "(" + filter + ") AND (" + pick(g.shape, filters) + ")"
		}
		texts = append(texts, "SELECT size, amount::int, extract(epoch FROM period)::int FROM ("+query+") s WHERE "+filter)
	}
	return makeWrites(texts)
}
