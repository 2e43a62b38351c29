package wide

// action is how a feature's statement is sent.
type action uint8

const (
	actionQuery action = iota
	actionCopyIn
	actionCopyOut
	// actionConnect opens a new connection for the statement.
	actionConnect
	actionDump
)

// feature is one timed statement.
type feature struct {
	name      string
	action    action
	statement string
	// isOrdered makes the order of the rows part of the answer.
	isOrdered bool
	// setup runs before each timed run, one transaction per script.
	setup []string
	// check runs after each timed run. Its rows are part of the answer.
	check string
	// forcedPlan, if set, has the same answer as statement, and is written so that it gets the best known plan.
	forcedPlan string
}

const (
	dropScratch   = "DROP TABLE IF EXISTS scratch, scratch_parents; "
	createScratch = dropScratch + "CREATE TABLE scratch (id bigint PRIMARY KEY, customer_id int, quantity int, note text); "
	createKeyless = dropScratch + "CREATE TABLE scratch (id bigint, customer_id int, quantity int, note text); "
	createParents = "CREATE TABLE scratch_parents (id int PRIMARY KEY); INSERT INTO scratch_parents SELECT DISTINCT customer_id FROM orders; " +
		"ALTER TABLE scratch ADD FOREIGN KEY (customer_id) REFERENCES scratch_parents ON DELETE CASCADE; CREATE INDEX ON scratch (customer_id); "
	fillScratch  = "INSERT INTO scratch SELECT id, customer_id, quantity, note FROM orders"
	checkScratch = "SELECT count(*), sum(id), sum(customer_id), sum(quantity), max(note) FROM scratch"
	// vacuumScratch finishes the work that either system defers after a bulk write.
	vacuumScratch = "VACUUM scratch"
	indexScratch  = "CREATE INDEX ON scratch (customer_id)"
	searchScratch = "SELECT id FROM scratch WHERE customer_id = 7"
)

var features = map[dimension][]feature{
	dimensionRows: rowFeatures, dimensionTables: tableFeatures, dimensionDocuments: documentFeatures, dimensionTickets: ticketFeatures,
}

var rowFeatures = []feature{
	{name: "count", statement: "SELECT count(*) FROM orders"},
	{name: "scan-all", statement: "SELECT * FROM orders"},
	{name: "scan-narrow", statement: "SELECT id, quantity FROM orders"},
	{name: "scan-offset", statement: "SELECT id, note FROM orders ORDER BY id OFFSET (SELECT max(id) / 2 FROM orders) LIMIT 20", isOrdered: true},
	{name: "filter-equal", statement: "SELECT id, price FROM orders WHERE quantity = 7 AND status = 'paid'"},
	{name: "filter-range", statement: "SELECT count(*) FROM orders WHERE price BETWEEN 100 AND 200 AND note IS NOT NULL"},
	{name: "filter-like", statement: "SELECT id FROM orders WHERE note LIKE '%abc%'"},
	{name: "filter-expression", statement: "SELECT id FROM orders WHERE quantity * price > 99000 OR upper(note) = 'X'"},
	{name: "index-count", statement: "SELECT count(*) FROM orders WHERE created >= '2026-01-01 04:00:00+00'"},
	{name: "index-range", statement: "SELECT id, price FROM orders WHERE created < '2026-01-05 00:00:00+00'"},
	{name: "index-unselective", statement: "SELECT sum(quantity) FROM orders WHERE created >= '2026-01-01 04:00:00+00'"},
	{name: "aggregate", statement: "SELECT sum(quantity), avg(price), min(created), max(price), count(note) FROM orders"},
	{name: "aggregate-expression", statement: "SELECT sum(price * quantity) FILTER (WHERE status <> 'returned') FROM orders"},
	{name: "aggregate-distinct", statement: "SELECT count(DISTINCT customer_id) FROM orders"},
	{name: "group-few", statement: "SELECT status, count(*), sum(price) FROM orders GROUP BY status"},
	{name: "group-month", statement: "SELECT date_trunc('month', created), count(*), sum(quantity) FROM orders GROUP BY 1"},
	{name: "group-many", statement: "SELECT customer_id, count(*), sum(price) FROM orders GROUP BY customer_id"},
	{name: "group-unique", statement: "SELECT count(*) FROM (SELECT note, count(*) FROM orders GROUP BY note) groups"},
	{name: "sort-top", statement: "SELECT * FROM orders ORDER BY price DESC, id LIMIT 20", isOrdered: true},
	{name: "sort-narrow", statement: "SELECT id, price FROM orders ORDER BY price, id", isOrdered: true},
	{name: "sort-all", statement: "SELECT * FROM orders ORDER BY note, id", isOrdered: true},
	{name: "window", statement: `SELECT count(*), sum(id) FROM (
		SELECT id, row_number() OVER (PARTITION BY customer_id ORDER BY price DESC, id) FROM orders) ranked WHERE row_number = 1`},
	{name: "join-aggregate", statement: `SELECT country, count(*), sum(price) FROM orders JOIN customers ON customers.id = customer_id
		GROUP BY country`},
	{name: "join-filtered", statement: `SELECT name, orders.id FROM customers JOIN orders ON customers.id = customer_id
		WHERE country = 'country 7'`},
	{name: "join-left", statement: `SELECT customers.id, count(orders.id) FROM customers LEFT JOIN orders ON customers.id = customer_id
		GROUP BY customers.id`},
	{name: "join-unindexed", statement: "SELECT count(*) FROM orders JOIN customers ON name = 'customer ' || quantity"},
	{name: "join-anti", statement: `SELECT count(*) FROM customers
		WHERE NOT EXISTS (SELECT FROM orders WHERE customer_id = customers.id AND quantity > 90)`},
	{name: "json-filter", statement: "SELECT count(*) FROM orders WHERE data->>'channel' = 'channel 3'"},
	{name: "json-contains", statement: `SELECT count(*) FROM orders WHERE data @> '{"tags": ["tag 7"]}'`},
	{name: "json-group", statement: "SELECT data->>'channel', sum((data->>'score')::int) FROM orders GROUP BY 1"},
	{name: "json-nested", statement: `SELECT id, (SELECT json_agg(json_build_object('id', id, 'price', price) ORDER BY id)
		FROM orders WHERE customer_id = customers.id) FROM customers WHERE id <= 1000`},
	{name: "copy-out", action: actionCopyOut, statement: "COPY orders TO STDOUT"},
	{name: "copy-in", action: actionCopyIn, statement: "COPY scratch FROM STDIN", setup: []string{createScratch}, check: checkScratch},
	{name: "insert-select", statement: fillScratch, setup: []string{createScratch}, check: checkScratch},
	{name: "create-index", statement: indexScratch, setup: []string{createScratch + fillScratch, vacuumScratch}, check: searchScratch},
	{name: "after-load-count", statement: "SELECT count(*) FROM scratch", setup: []string{createScratch + fillScratch}},
	{name: "after-load-index", statement: indexScratch, setup: []string{createScratch + fillScratch}, check: searchScratch},
	{name: "add-primary-key", statement: "ALTER TABLE scratch ADD PRIMARY KEY (id)", setup: []string{createKeyless + fillScratch, vacuumScratch}, check: checkScratch},
	{name: "add-column", statement: "ALTER TABLE scratch ADD COLUMN added int NOT NULL DEFAULT 3", setup: []string{createScratch + fillScratch, vacuumScratch},
		check: "SELECT sum(added) FROM scratch"},
	{name: "update-all", statement: "UPDATE scratch SET quantity = quantity + 1", setup: []string{createScratch + fillScratch, vacuumScratch}, check: checkScratch},
	{name: "delete-half", statement: "DELETE FROM scratch WHERE id % 2 = 0", setup: []string{createScratch + fillScratch, vacuumScratch}, check: checkScratch},
	{name: "upsert", statement: fillScratch + " ON CONFLICT (id) DO UPDATE SET quantity = scratch.quantity + excluded.quantity",
		setup: []string{createScratch + fillScratch + " WHERE id % 2 = 0", vacuumScratch}, check: checkScratch},
	{name: "delete-cascade", statement: "DELETE FROM scratch_parents WHERE id % 10 = 0",
		setup: []string{createScratch + createParents + fillScratch, vacuumScratch}, check: checkScratch},
}

var tableFeatures = []feature{
	{name: "connect", action: actionConnect, statement: "SELECT name FROM table_0 WHERE id = 1"},
	{name: "list-tables", statement: "SELECT table_name FROM information_schema.tables WHERE table_schema = 'public'"},
	{name: "list-columns", statement: `SELECT table_name, column_name, data_type, is_nullable, column_default
		FROM information_schema.columns WHERE table_schema = 'public'`},
	{name: "list-indexes", statement: "SELECT tablename, indexname, indexdef FROM pg_indexes WHERE schemaname = 'public'"},
	{name: "list-constraints", statement: `SELECT relname, conname, pg_get_constraintdef(pg_constraint.oid) FROM pg_constraint
		JOIN pg_class ON pg_class.oid = conrelid JOIN pg_namespace ON pg_namespace.oid = relnamespace WHERE nspname = 'public'`},
	{name: "describe-table", statement: `SELECT attname, format_type(atttypid, atttypmod), attnotnull FROM pg_attribute
		WHERE attrelid = 'table_0'::regclass AND attnum > 0 AND NOT attisdropped ORDER BY attnum`, isOrdered: true},
	{name: "pg-dump", action: actionDump},
	{name: "create-table", statement: "CREATE TABLE scratch (id serial PRIMARY KEY, parent_id int REFERENCES table_0)", setup: []string{dropScratch},
		check: "SELECT count(*) FROM scratch"},
}

const (
	searchBody          = "FROM documents WHERE to_tsvector('english', body) @@ "
	createScratchBodies = dropScratch + "CREATE TABLE scratch (id int PRIMARY KEY, body text); "
	fillScratchBodies   = "INSERT INTO scratch SELECT id, body FROM documents"
	indexScratchBodies  = "CREATE INDEX ON scratch USING gin (to_tsvector('english', body))"
	searchScratchBodies = "SELECT id FROM scratch WHERE to_tsvector('english', body) @@ to_tsquery('english', 'brand7')"
)

var documentFeatures = []feature{
	{name: "search-word", statement: "SELECT id, title " + searchBody + "plainto_tsquery('english', 'c' || md5('78'))"},
	{name: "search-words", statement: "SELECT id, title " + searchBody + "plainto_tsquery('english', 'running shoes color3 brand7')"},
	{name: "search-prefix", statement: "SELECT id, title " + searchBody + "to_tsquery('english', 'brand49:* & color3')"},
	{name: "search-phrase", statement: "SELECT id, title " + searchBody + "phraseto_tsquery('english', 'color3 by brand7')"},
	{name: "search-count", statement: "SELECT count(*) " + searchBody + "to_tsquery('english', 'color3')"},
	{name: "search-ranked", isOrdered: true, statement: "SELECT id, title " + searchBody + `to_tsquery('english', 'brand7 | brand8')
		ORDER BY ts_rank(to_tsvector('english', body), to_tsquery('english', 'brand7 | color3')) DESC, id LIMIT 20`},
	{name: "search-like", statement: "SELECT id, title FROM documents WHERE title ILIKE '%28dd2c79%'"},
	{name: "search-regex", statement: "SELECT id, title FROM documents WHERE title ~ '28dd2.*c79|c4ca42'"},
	{name: "search-similar", statement: "SELECT id, title FROM documents WHERE title % ('Product ' || md5('77'))"},
	{name: "search-array", statement: "SELECT id, title FROM documents WHERE tags @> '{tag7}'"},
	{name: "search-array-overlap", statement: "SELECT id, title FROM documents WHERE tags && '{tag7,tag8,tag9}'"},
	{name: "search-array-wide", statement: "SELECT sum(rank) FROM documents WHERE tags @> '{all,group7}'"},
	{name: "search-json", statement: `SELECT id, title FROM documents WHERE attributes @> '{"is_active": true, "sku": 77}'`},
	{name: "search-json-nested", statement: `SELECT id, title FROM documents WHERE attributes @> '{"size": {"width": 7}}'`},
	{name: "search-json-key", statement: "SELECT id, title FROM documents WHERE attributes ? 'option7'"},
	{name: "search-page-rare", statement: "SELECT id, title FROM documents WHERE tags @> '{tag7}' ORDER BY rank LIMIT 20", isOrdered: true},
	{name: "search-page-common", statement: "SELECT id, title FROM documents WHERE tags @> '{all}' ORDER BY rank LIMIT 20", isOrdered: true},
	{name: "gin-create", statement: indexScratchBodies, setup: []string{createScratchBodies + fillScratchBodies, vacuumScratch}, check: searchScratchBodies},
	{name: "gin-first-search", statement: "SELECT id FROM scratch WHERE body ILIKE '%28dd2c79%'",
		setup: []string{createScratchBodies + "INSERT INTO scratch SELECT id, title FROM documents", "CREATE INDEX ON scratch USING gin (body gin_trgm_ops)"}},
	{name: "gin-insert", statement: fillScratchBodies, setup: []string{createScratchBodies + indexScratchBodies}, check: searchScratchBodies},
}
