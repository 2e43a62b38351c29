package contention

import (
	"fmt"
	"time"
)

const (
	ormRowCount = 10_000
	// One in settingsSaveInterval blocks of orm-settings saves the settings row.
	settingsSaveInterval = 2000
)

// makeTotalTable returns the script of a table with ormRowCount rows.
func makeTotalTable(name string) string {
	return fmt.Sprintf(`CREATE TABLE %s (id int PRIMARY KEY, name text, total int NOT NULL DEFAULT 0, updated_at timestamptz);
		INSERT INTO %[1]s SELECT i, md5(i::text) FROM generate_series(1, %d) i`, name, ormRowCount)
}

const notesTable = `CREATE TABLE notes (id bigserial PRIMARY KEY, article_id int NOT NULL REFERENCES articles, body text); CREATE INDEX ON notes (article_id)`

const (
	selectArticle      = `SELECT total, id, name, updated_at FROM articles WHERE id = $1 LIMIT 1`
	noteCountQuery     = `SELECT count(*) FROM notes`
	noteViolationQuery = `SELECT id FROM articles a WHERE total <> (SELECT count(*) FROM notes WHERE article_id = a.id)`
)

// saveNote loads an article, inserts a child row and increments the article's counter cache.
func saveNote(o *operation, article int) {
	o.queryInteger(selectArticle, article)
	o.queryInteger(`INSERT INTO notes (article_id, body) VALUES ($1, 'body') RETURNING id`, article)
	o.query(`UPDATE articles SET total = coalesce(total, 0) + 1 WHERE id = $1`, article)
}

// ormPattern is a block with an application's processing time between its statements. run draws its rows from chooseKey.
type ormPattern struct {
	name                        string
	tables                      []string
	run                         func(o *operation, chooseKey func() int)
	storedQuery, violationQuery string
}

var ormPatterns = []ormPattern{
	{
		name: "save", tables: []string{makeTotalTable("articles"), notesTable},
		run:         func(o *operation, chooseKey func() int) { saveNote(o, chooseKey()) },
		storedQuery: noteCountQuery, violationQuery: noteViolationQuery,
	},
	{
		name:   "settings",
		tables: []string{`CREATE TABLE settings (id int PRIMARY KEY, version int); INSERT INTO settings VALUES (1, 0)`, makeTotalTable("articles"), notesTable},
		run: func(o *operation, chooseKey func() int) {
			version := o.queryInteger(`SELECT version, id FROM settings WHERE id = 1`)
			if o.sequence%settingsSaveInterval == 0 {
				o.query(`UPDATE settings SET version = $1 WHERE id = 1`, version+1)
				o.writeCount = 0
			} else {
				saveNote(o, chooseKey())
			}
		},
		storedQuery: noteCountQuery, violationQuery: noteViolationQuery,
	},
	{
		// A page view and a comment load the article with the same statement.
		name: "request", tables: []string{makeTotalTable("articles"), notesTable},
		run: func(o *operation, chooseKey func() int) {
			article := chooseKey()
			if o.sequence%10 == 0 {
				o.kind = "comment"
				saveNote(o, article)
				return
			}
			o.kind, o.writeCount = "view", 0
			total := o.queryInteger(selectArticle, article)
			o.expectEqual(min(total, 10), len(o.query(`SELECT id, body FROM notes WHERE article_id = $1 LIMIT 10`, article)))
		},
		storedQuery: noteCountQuery, violationQuery: noteViolationQuery,
	},
	{
		name: "order",
		tables: []string{makeTotalTable("products"), `CREATE TABLE orders (id bigserial PRIMARY KEY, created_at timestamptz)`,
			`CREATE TABLE order_lines (id bigserial PRIMARY KEY, order_id bigint REFERENCES orders, product_id int REFERENCES products); CREATE INDEX ON order_lines (product_id)`},
		run: func(o *operation, chooseKey func() int) {
			first, second := chooseDistinctKeys(chooseKey)
			order := o.queryInteger(`INSERT INTO orders (created_at) VALUES (now()) RETURNING id`)
			for _, product := range []int{min(first, second), max(first, second)} {
				o.queryInteger(`SELECT total, name FROM products WHERE id = $1`, product)
				o.queryInteger(`INSERT INTO order_lines (order_id, product_id) VALUES ($1, $2) RETURNING id`, order, product)
				o.query(`UPDATE products SET total = total + 1 WHERE id = $1`, product)
			}
		},
		storedQuery:    `SELECT count(*) FROM orders`,
		violationQuery: `SELECT id FROM products p WHERE total <> (SELECT count(*) FROM order_lines WHERE product_id = p.id)`,
	},
	{
		name:   "transfer",
		tables: []string{makeTotalTable("accounts"), `CREATE TABLE transfers (id bigserial PRIMARY KEY, source_id int, target_id int)`},
		run: func(o *operation, chooseKey func() int) {
			source, target := chooseDistinctKeys(chooseKey)
			totals := map[int]int{source: -1, target: 1}
			for _, account := range []int{source, target} {
				totals[account] += o.queryInteger(`SELECT total, name FROM accounts WHERE id = $1`, account)
			}
			for _, account := range []int{min(source, target), max(source, target)} {
				o.query(`UPDATE accounts SET total = $2, updated_at = now() WHERE id = $1`, account, totals[account])
			}
			o.query(`INSERT INTO transfers (source_id, target_id) VALUES ($1, $2)`, source, target)
		},
		storedQuery: `SELECT count(*) FROM transfers`,
		violationQuery: `SELECT id FROM (SELECT id, total FROM accounts UNION ALL SELECT source_id, 1 FROM transfers UNION ALL SELECT target_id, -1 FROM transfers) changes
			GROUP BY id HAVING sum(total) <> 0`,
	},
	{
		// The statement mix of sysbench's oltp_read_write, with two point reads and two range reads.
		name: "read-write", tables: []string{makeTotalTable("items") + `; CREATE INDEX ON items (total)`},
		run: func(o *operation, chooseKey func() int) {
			for range 2 {
				o.queryInteger(`SELECT id, name FROM items WHERE id = $1`, chooseKey())
			}
			o.queryInteger(`SELECT sum(total) FROM items WHERE id BETWEEN $1 AND $1 + 99`, chooseKey())
			o.query(`SELECT name FROM items WHERE id BETWEEN $1 AND $1 + 99 ORDER BY name`, chooseKey())
			o.query(`UPDATE items SET total = total + 1 WHERE id = $1`, chooseKey())
			o.query(`UPDATE items SET name = $2 WHERE id = $1`, chooseKey(), o.sequence)
			replaced := chooseKey()
			total := o.queryInteger(`DELETE FROM items WHERE id = $1 RETURNING total`, replaced)
			o.query(`INSERT INTO items VALUES ($1, $2, $3)`, replaced, o.sequence, total)
		},
		storedQuery:    `SELECT sum(total) FROM items`,
		violationQuery: fmt.Sprintf(`SELECT count(*) FROM items HAVING count(*) <> %d`, ormRowCount),
	},
}

// expandORMPatterns returns each of ormPatterns with uniform and with skewed keys.
func expandORMPatterns() (expanded []pattern) {
	for _, source := range ormPatterns {
		add := func(suffix string, chooseKey func(*operation, int) int) {
			expanded = append(expanded, pattern{name: "orm-" + source.name + suffix, tables: source.tables, violationQuery: source.violationQuery, roles: []role{{
				thinkTime: time.Millisecond, thinkTimeJitter: 4 * time.Millisecond, storedQuery: source.storedQuery,
				run: func(o *operation) { source.run(o, func() int { return chooseKey(o, ormRowCount) }) },
			}}})
		}
		add("-uniform", (*operation).chooseKey)
		add("-skewed", (*operation).chooseSkewedKey)
	}
	return expanded
}

func chooseDistinctKeys(chooseKey func() int) (first, second int) {
	for first == second {
		first, second = chooseKey(), chooseKey()
	}
	return first, second
}
