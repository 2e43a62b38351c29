package contention

import (
	"fmt"
	"time"
)

// hotPatterns have an application's processing time between their statements, and all clients meet on a few rows.
var hotPatterns = []pattern{
	makeShopPattern(2), makeShopPattern(15),
	{
		// Each job enqueues the next, so the queue keeps its length.
		name: "steady-queue",
		tables: []string{
			`CREATE TABLE jobs (id bigserial PRIMARY KEY, state text NOT NULL DEFAULT 'ready', payload text); CREATE INDEX ON jobs (state, id);
				INSERT INTO jobs (payload) SELECT md5(i::text) FROM generate_series(1, 2000) i`,
		},
		roles: []role{{
			thinkTime: time.Millisecond, thinkTimeJitter: 4 * time.Millisecond, storedQuery: `SELECT count(*) FROM jobs WHERE state = 'done'`,
			run: func(o *operation) {
				job := o.queryInteger(`SELECT id, payload FROM jobs WHERE state = 'ready' ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED`)
				o.query(`UPDATE jobs SET state = 'done' WHERE id = $1`, job)
				o.query(`INSERT INTO jobs (payload) VALUES ($1)`, job)
			},
		}},
		violationQuery: `SELECT count(*) FROM jobs WHERE state = 'ready' HAVING count(*) <> 2000`,
	},
}

// makeShopPattern returns page views and carts of two products, which both start with the same statement.
func makeShopPattern(cartPercentage int) pattern {
	const productCount, selectProduct = 10, `SELECT total, name FROM products WHERE id = $1`
	run := func(o *operation) {
		first, second := o.chooseKeyPair(productCount)
		if o.random.IntN(100) >= cartPercentage {
			o.kind, o.writeCount = "view", 0
			o.queryInteger(selectProduct, first)
			o.query(`SELECT id FROM cart_lines WHERE product_id = $1 LIMIT 3`, first)
			return
		}
		o.kind = "cart"
		for _, product := range []int{first, second} {
			total := o.queryInteger(selectProduct, product)
			o.query(`INSERT INTO cart_lines (product_id) VALUES ($1)`, product)
			o.query(`UPDATE products SET total = $2 WHERE id = $1`, product, total+1)
		}
	}
	return pattern{
		name: fmt.Sprintf("shop-%d-percent", cartPercentage),
		tables: []string{
			makeTotalTable("products"),
			`CREATE TABLE cart_lines (id bigserial PRIMARY KEY, product_id int REFERENCES products); CREATE INDEX ON cart_lines (product_id)`,
		},
		roles:          []role{{thinkTime: time.Millisecond, thinkTimeJitter: 4 * time.Millisecond, storedQuery: `SELECT count(*) / 2 FROM cart_lines`, run: run}},
		violationQuery: `SELECT id FROM products p WHERE total <> (SELECT count(*) FROM cart_lines WHERE product_id = p.id)`,
	}
}
