package differential

import (
	"fmt"
	"strings"
)

// This file generates PL/pgSQL blocks that catch the errors of their statements, and record FOUND, ROW_COUNT and their variables.

// GenerateCaughtErrors returns a schema and count blocks. Each statement can violate at most one kind of constraint.
func (g *Generator) GenerateCaughtErrors(count int) []Statement {
	texts := []string{
		"CREATE TABLE owner (id int PRIMARY KEY)", "INSERT INTO owner VALUES (0), (1), (2)",
		"CREATE TABLE coupon (id int PRIMARY KEY, owner_id int REFERENCES owner, amount int CHECK (amount >= 0))",
		"INSERT INTO coupon VALUES (0, 0, 1), (1, 1, 2), (2, 1, 3)",
		"CREATE TABLE trace (step int, is_found boolean, row_count bigint, value int, code text)",
		"CREATE FUNCTION add_coupon(int) RETURNS int LANGUAGE sql AS 'INSERT INTO coupon VALUES ($1, 0, 0) RETURNING id'",
	}
	for range count {
		texts = append(texts, "BEGIN", "DO $$ DECLARE row_count bigint; value int := -1; code text; BEGIN "+g.drawProtectedSteps(1)+" END $$",
			"TABLE trace", "TABLE coupon", "TABLE owner", "ROLLBACK")
	}
	return makeWrites(texts)
}

func (g *Generator) drawProtectedSteps(depth int) string {
	var steps strings.Builder
	for range 1 + g.shape.IntN(4) {
		body := g.drawFallibleStatement()
		if depth > 0 && g.hasChance(30) {
			body = g.drawProtectedSteps(depth-1) + body
		} else if g.hasChance(30) {
			body += g.drawFallibleStatement()
		}
		g.nameCount++
		fmt.Fprintf(&steps, "code := NULL; BEGIN %s EXCEPTION WHEN OTHERS THEN code := SQLSTATE; END; GET DIAGNOSTICS row_count = ROW_COUNT; "+
			"INSERT INTO trace VALUES (%d, FOUND, row_count, value, code); ", body, g.nameCount)
	}
	return steps.String()
}

func (g *Generator) drawFallibleStatement() string {
	template := pick(g.shape, split("INSERT INTO coupon VALUES (#, 0, 1); INSERT INTO coupon VALUES (#, 0, 1) RETURNING id INTO value; "+
		"INSERT INTO coupon VALUES (#, 0, 1) ON CONFLICT DO NOTHING; INSERT INTO coupon SELECT max(id) + 1, #, 0 FROM coupon; "+
		"UPDATE coupon SET amount = amount - #; UPDATE coupon SET owner_id = # WHERE id = 1 RETURNING amount INTO value; "+
		"UPDATE coupon SET id = # WHERE id = 2; DELETE FROM owner WHERE id = # + 1; PERFORM add_coupon(#); PERFORM 6 / (id - #) FROM coupon; "+
		"SELECT id INTO STRICT value FROM coupon WHERE id = #; SELECT 6 / # INTO value; value := add_coupon(#); "+
		"EXECUTE 'INSERT INTO coupon VALUES ($1, 0, 1) RETURNING id' INTO value USING #; RAISE 'failed at #'"))
	return strings.ReplaceAll(template, "#", fmt.Sprint(g.values.IntN(5))) + "; "
}
