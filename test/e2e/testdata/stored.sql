-- The content of the data directory archives. A change here needs a change of expectedStoredValues, which every
-- archive must still satisfy.
CREATE TYPE status AS ENUM ('open', 'paid');
CREATE SEQUENCE invoice_numbers START 500;
CREATE TABLE customers (
    id uuid PRIMARY KEY,
    email varchar(80) NOT NULL,
    tags text[],
    profile jsonb,
    removed integer
);
CREATE UNIQUE INDEX customers_email ON customers (lower(email));
CREATE TABLE orders (
    id serial PRIMARY KEY,
    customer_id uuid NOT NULL REFERENCES customers ON DELETE CASCADE,
    invoice_number bigint NOT NULL DEFAULT nextval('invoice_numbers') UNIQUE,
    status status NOT NULL DEFAULT 'open',
    total numeric(10, 2) CHECK (total > 0),
    created_at timestamptz NOT NULL DEFAULT '2026-01-01 00:00Z'
);
CREATE INDEX orders_open ON orders (created_at DESC, total) WHERE status = 'open';
CREATE TABLE audit (order_id integer);
CREATE TABLE scalars (
    a boolean, b smallint, c real, d double precision, e char(3), f bytea, g date, h time, i timestamp, j interval, k inet,
    l json, m integer GENERATED ALWAYS AS (b * 2) STORED
);
CREATE INDEX scalars_all ON scalars (a, b, c, d, e, f, g, h, i, j, k);
CREATE VIEW revenue AS
    SELECT email, sum(total) AS total FROM customers JOIN orders ON customer_id = customers.id GROUP BY email;
CREATE FUNCTION record_order() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO audit VALUES (NEW.id);
    RETURN NEW;
END $$;
CREATE TRIGGER orders_audit AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION record_order();

INSERT INTO customers VALUES
    ('00000000-0000-0000-0000-000000000001', 'Ann@example.com', '{new,NULL}', '{"city": "Zürich", "visits": [1, 2.5]}', 1),
    ('00000000-0000-0000-0000-000000000002', 'bob@example.com', NULL, NULL, 2);
INSERT INTO orders (customer_id, total, created_at)
    SELECT '00000000-0000-0000-0000-000000000001', n * 1.25, timestamptz '2026-01-01 00:00Z' + n * interval '1 hour'
    FROM generate_series(1, 100) AS n;
INSERT INTO scalars VALUES
    (true, -7, 1.5, -2.25e100, 'ab', '\x00ff', '1999-12-31', '23:59:59.5', '2026-02-03 04:05:06', '1 mon 2 days 03:00', '10.0.0.1/8', '{"a":  1}');
ALTER TABLE customers DROP COLUMN removed, ADD COLUMN plan text NOT NULL DEFAULT 'free';
-- These indexes have entry lists.
CREATE FUNCTION list_digits(value bigint) RETURNS text[] IMMUTABLE RETURN string_to_array(value::text, NULL);
CREATE INDEX ON orders USING gin (list_digits(id));
CREATE INDEX ON orders (list_digits(id)) WHERE status = 'open';
