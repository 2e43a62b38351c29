// Usage: node neon.js HTTP_URL
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { neon, neonConfig, Pool } from '@neondatabase/serverless';
import { eq } from 'drizzle-orm';
import { drizzle } from 'drizzle-orm/neon-http';
import { jsonb, pgTable, serial, text } from 'drizzle-orm/pg-core';
import ws from 'ws';
import { connectionString } from './support.js';

const endpoint = new URL(process.argv[2]);
neonConfig.fetchEndpoint = `${endpoint.origin}/sql`;
neonConfig.wsProxy = () => `${endpoint.host}/v2`;
neonConfig.useSecureWebSocket = false;
neonConfig.webSocketConstructor = ws;

const sql = neon(connectionString);
const wrongPassword = connectionString.replace(/:[^:@]*@/, ':wrong@');

test('HTTP: converts parameters and results', async () => {
  await sql`CREATE TABLE notes (id serial PRIMARY KEY, title text UNIQUE, tags text[], data jsonb, content bytea, due timestamptz)`;
  const note = { title: 'é"\n', tags: ['a', 'b c'], data: { a: [1] }, content: Buffer.from([0, 255]), due: new Date(1e12) };
  const result = await sql.query('INSERT INTO notes (title, tags, data, content, due) VALUES ($1, $2, $3, $4, $5) RETURNING *',
    Object.values(note), { fullResults: true });
  assert.deepEqual([result.command, result.rowCount, result.rows], ['INSERT', 1, [{ id: 1, ...note }]]);
  assert.deepEqual(await sql`SELECT ${null}::int AS missing, ${true}::bool AS flag`, [{ missing: null, flag: true }]);
});

test('HTTP: runs a batch as one transaction', async () => {
  const insert = (title) => sql`INSERT INTO notes (title) VALUES (${title})`;
  await assert.rejects(sql.transaction([insert('a'), insert('a')]), { code: '23505', constraint: 'notes_title_key' });
  await assert.rejects(sql.transaction([insert('a')], { readOnly: true }), { code: '25006' });
  const results = await sql.transaction([insert('a'), sql`SELECT count(*)::int FROM notes`], { isolationLevel: 'Serializable' });
  assert.deepEqual(results, [[], [{ count: 2 }]]);
});

test('HTTP: serves Drizzle', async () => {
  const notes = pgTable('notes', { id: serial().primaryKey(), title: text(), data: jsonb() });
  const database = drizzle(sql);
  const [, rows] = await database.batch([
    database.update(notes).set({ data: { b: 2 } }).where(eq(notes.title, 'a')),
    database.select({ data: notes.data }).from(notes).where(eq(notes.title, 'a')),
  ]);
  assert.deepEqual(rows, [{ data: { b: 2 } }]);
});

test('WebSocket: runs interactive transactions', async () => {
  const pool = new Pool({ connectionString });
  const client = await pool.connect();
  await client.query('BEGIN');
  assert.equal((await client.query('DELETE FROM notes WHERE id > $1', [0])).rowCount, 2);
  await client.query('ROLLBACK');
  client.release();
  assert.equal((await pool.query('SELECT * FROM notes, generate_series(1, 20000)')).rowCount, 40000);
  await pool.end();
});

test('both modes reject a wrong password', async () => {
  await assert.rejects(neon(wrongPassword)`SELECT 1`, { code: '28P01' });
  await assert.rejects(new Pool({ connectionString: wrongPassword }).query('SELECT 1'), { code: '28P01' });
});
