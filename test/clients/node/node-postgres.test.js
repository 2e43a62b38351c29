import assert from 'node:assert/strict';
import { after, test } from 'node:test';
import { promisify } from 'node:util';
import connectPgSimple from 'connect-pg-simple';
import session from 'express-session';
import pg from 'pg';
import Cursor from 'pg-cursor';
import { connectionString } from './support.js';

const pool = new pg.Pool({ connectionString });
after(() => pool.end());

test('runs a multi-statement migration', async () => {
  const results = await pool.query(`
    CREATE TABLE users (id serial PRIMARY KEY, email text UNIQUE, tags text[], profile jsonb, avatar bytea, joined timestamptz);
    CREATE TABLE posts (id serial PRIMARY KEY, user_id int NOT NULL REFERENCES users ON DELETE CASCADE, score numeric(5, 1))`);
  assert.deepEqual(results.map((result) => result.command), ['CREATE', 'CREATE']);
});

test('infers the types of parameters', async () => {
  const user = { email: 'a@example.com', tags: ['x', 'y "z"'], profile: { a: [1] }, avatar: Buffer.from([0, 255]), joined: new Date(1e12) };
  const inserted = await pool.query('INSERT INTO users VALUES (DEFAULT, $1, $2, $3, $4, $5) RETURNING *', Object.values(user));
  assert.deepEqual(inserted.rows, [{ id: 1, ...user }]);
  await pool.query('INSERT INTO posts (user_id, score) SELECT $1, n / 2.0 FROM generate_series(1, $2) n', [1, 250]);
  const { rows } = await pool.query(
    `SELECT email, count(*) AS post_count FROM users JOIN posts ON user_id = users.id
     WHERE email ILIKE $1 AND users.id = ANY($2) AND joined < now() - $3::interval AND score > $4 GROUP BY 1 LIMIT $5`,
    ['A@%', [1, 2], '1 day', 100, 10],
  );
  assert.deepEqual(rows, [{ email: user.email, post_count: '50' }]);
});

test('reports the fields of an error', () =>
  assert.rejects(pool.query('INSERT INTO users (email) VALUES ($1)', ['a@example.com']), {
    code: '23505', table: 'users', constraint: 'users_email_key', detail: 'Key (email)=(a@example.com) already exists.',
  }));

test('reads through a cursor, and rolls back DDL', async (context) => {
  const client = await pool.connect();
  context.after(() => client.release());
  const cursor = client.query(new Cursor('SELECT id FROM posts WHERE id > $1 ORDER BY id', [20]));
  const pages = [await cursor.read(100), await cursor.read(100), await cursor.read(100)];
  await cursor.close();
  assert.deepEqual(pages.map((page) => [page[0].id, page.length]), [[21, 100], [121, 100], [221, 30]]);

  await client.query('BEGIN');
  await client.query('ALTER TABLE posts DROP COLUMN score');
  await client.query('DELETE FROM users');
  await client.query('ROLLBACK');
  assert.equal((await client.query('SELECT max(score) FROM posts')).rows[0].max, '125.0');
});

test('stores sessions with connect-pg-simple', async () => {
  const store = new (connectPgSimple(session))({ pool, createTableIfMissing: true, pruneSessionInterval: false });
  const call = (method, ...args) => promisify(store[method]).apply(store, args);
  await call('set', 'live', { cookie: {}, visits: 1 });
  await call('set', 'live', { cookie: {}, visits: 2 });
  await call('set', 'expired', { cookie: { expires: new Date(1000) } });
  await call('touch', 'live', { cookie: {} });
  await call('pruneSessions');
  assert.equal((await call('get', 'live')).visits, 2);
  await call('destroy', 'live');
  assert.equal((await pool.query('SELECT * FROM session')).rowCount, 0);
});
