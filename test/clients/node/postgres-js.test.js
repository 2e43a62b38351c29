import assert from 'node:assert/strict';
import { Readable } from 'node:stream';
import { pipeline } from 'node:stream/promises';
import { after, test } from 'node:test';
import postgres from 'postgres';
import { connectionString } from './support.js';

const sql = postgres(connectionString, { max: 1 });
after(() => sql.end());

test('pipelines writes and reads', async () => {
  await sql`CREATE TABLE notes (id int PRIMARY KEY, title text, tags text[], data jsonb, is_done bool DEFAULT false)`;
  await Promise.all([1, 2, 3].map((id) => sql`INSERT INTO notes ${sql({ id, title: `n${id}`, tags: ['a'], data: sql.json({ id }) })}`));
  await sql`UPDATE notes SET ${sql({ is_done: true })} WHERE id IN ${sql([1, 3])}`;
  const rows = await sql`SELECT * FROM notes WHERE is_done AND tags && ${['a', 'b']} ORDER BY id DESC`;
  assert.deepEqual(rows[0], { id: 3, title: 'n3', tags: ['a'], data: { id: 3 }, is_done: true });
  assert.equal(rows.count, 2);
});

test('copies rows, and reads them through a cursor', async () => {
  await pipeline(Readable.from(['4\tfour\n5\t', 'five\n']), await sql`COPY notes (id, title) FROM STDIN`.writable());
  const pages = [];
  for await (const rows of sql`SELECT id FROM notes ORDER BY id`.cursor(2)) pages.push(rows.map((row) => row.id));
  assert.deepEqual(pages, [[1, 2], [3, 4], [5]]);
});

test('rolls back to a savepoint', async () => {
  await sql.begin(async (transaction) => {
    await transaction`DELETE FROM notes WHERE id > 2`;
    await assert.rejects(transaction.savepoint((nested) => nested`INSERT INTO notes VALUES (9), (1)`), { code: '23505' });
  });
  assert.deepEqual((await sql`SELECT id FROM notes ORDER BY id`.values()).flat(), [1, 2]);
});

test('prepares a statement again after its result type changes', async () => {
  const findNote = async () => (await sql`SELECT * FROM notes WHERE id = ${1}`)[0];
  await findNote();
  await sql`ALTER TABLE notes ADD COLUMN rank int DEFAULT 7`;
  assert.equal((await findNote()).rank, 7);
});

test('cancels a query', async (context) => {
  const query = sql`SELECT pg_sleep(100)`.execute();
  const timer = setInterval(() => query.cancel(), 200);
  context.after(() => clearInterval(timer));
  await assert.rejects(query, { code: '57014' });
});
