import assert from 'node:assert/strict';
import { execFileSync } from 'node:child_process';
import { after, test } from 'node:test';
import { PGVectorStore } from '@langchain/community/vectorstores/pgvector';
import { cosineDistance, desc, gt, innerProduct, l1Distance, l2Distance, sql } from 'drizzle-orm';
import { drizzle } from 'drizzle-orm/node-postgres';
import pg from 'pg';
import pgvector from 'pgvector/pg';
import { guides } from './schema.js';

const connectionString = process.env.DATABASE_URL;
const pool = new pg.Pool({ connectionString });
after(() => pool.end());
await pool.query('CREATE EXTENSION IF NOT EXISTS vector');

test('Drizzle pushes vector columns and indexes, and searches them', async () => {
  const pushSchema = () => execFileSync(process.execPath,
    ['node_modules/drizzle-kit/bin.cjs', 'push', '--dialect=postgresql', '--schema=schema.js', `--url=${connectionString}`, '--verbose'], { encoding: 'utf8' });
  assert.match(pushSchema(), /USING hnsw/);
  assert.match(pushSchema(), /No changes detected/);
  const database = drizzle(pool);
  await database.insert(guides).values([['east', [1, 0, 0]], ['north', [0, 2, 0]], ['northeast', [3, 4, 0]]]
    .map(([title, embedding]) => ({ title, embedding, compact: embedding })));

  const similarity = sql`1 - (${cosineDistance(guides.embedding, [0, 1, 0])})`;
  const found = await database.select({ title: guides.title, embedding: guides.embedding, similarity }).from(guides)
    .where(gt(similarity, 0.5)).orderBy(desc(similarity)).limit(4);
  assert.deepEqual(found, [{ title: 'north', embedding: [0, 2, 0], similarity: 1 }, { title: 'northeast', embedding: [3, 4, 0], similarity: 0.8 }]);
  for (const [distance, expected] of [[l2Distance, 'east'], [l1Distance, 'east'], [innerProduct, 'northeast']]) {
    assert.deepEqual(await database.select({ title: guides.title }).from(guides).orderBy(distance(guides.compact, [2, 0, 0])).limit(1), [{ title: expected }]);
  }
});

test('the pgvector package converts both types', async (t) => {
  const client = await pool.connect();
  t.after(() => client.release());
  await pgvector.registerTypes(client);
  await client.query('CREATE TABLE items (id serial PRIMARY KEY, embedding vector(3), compact halfvec(3))');
  for (const embedding of [[1, 1, 1], [2, 2, 2], [1, 1, 2.5]]) {
    await client.query('INSERT INTO items (embedding, compact) VALUES ($1, $2)', [pgvector.toSql(embedding), pgvector.toSql(embedding)]);
  }
  await client.query('CREATE INDEX ON items USING ivfflat (embedding vector_l2_ops) WITH (lists = 1)');
  const { rows } = await client.query('SELECT embedding, compact FROM items ORDER BY embedding <-> $1 LIMIT 2', [pgvector.toSql([1, 1, 1])]);
  assert.deepEqual(rows, [{ embedding: [1, 1, 1], compact: [1, 1, 1] }, { embedding: [1, 1, 2.5], compact: [1, 1, 2.5] }]);
  await assert.rejects(client.query('INSERT INTO items (embedding) VALUES ($1)', [pgvector.toSql([1])]), /expected 3 dimensions, not 1/);
});

test("LangChain's PGVectorStore adds, filters, searches and deletes documents", async (t) => {
  const dimensions = 1536, documentCount = 600;
  // The embedding of the text "N" is a direction that turns with N, so the neighbors of a document are known.
  const embedText = (text) => Array.from({ length: dimensions }, (_, index) => (index % 2 ? Math.sin : Math.cos)(Number(text) / 250) / 28);
  const embeddings = { embedQuery: async (text) => embedText(text), embedDocuments: async (texts) => texts.map(embedText) };
  const store = await PGVectorStore.initialize(embeddings, {
    postgresConnectionOptions: { connectionString }, tableName: 'documents', collectionTableName: 'collections', collectionName: 'manual', dimensions,
  });
  t.after(() => store.end());
  await store.createHnswIndex({ dimensions, m: 16, efConstruction: 64 });
  await store.addDocuments(Array.from({ length: documentCount }, (_, index) => ({ pageContent: `${index}`, metadata: { chapter: index % 10 } })));
  const search = async (filter) => (await store.similaritySearch('100.3', 2, filter)).map((document) => document.pageContent);
  assert.deepEqual(await search(), ['100', '101']);
  assert.deepEqual(await search({ chapter: 4 }), ['104', '94']);
  assert.deepEqual(await search({ chapter: { in: ['3', '8'] } }), ['98', '103']);
  await store.delete({ filter: { chapter: 0 } });
  assert.deepEqual(await search(), ['101', '99']);
  assert.equal((await store.maxMarginalRelevanceSearch('100.3', { k: 3, fetchK: 10 }))[0].pageContent, '101');
  const { rows } = await pool.query("SELECT indexdef FROM pg_indexes WHERE tablename = 'documents' AND indexdef LIKE '%USING hnsw%'");
  assert.equal(rows.length, 1);
});
