import assert from 'node:assert/strict';
import { mkdtemp, readFile, rm } from 'node:fs/promises';
import { after, test } from 'node:test';
import { count, desc, eq, ilike, sql } from 'drizzle-orm';
import { drizzle } from 'drizzle-orm/node-postgres';
import { migrate } from 'drizzle-orm/node-postgres/migrator';
import * as schema from './drizzle/schema.js';
import { connectionString, runTool } from './support.js';

const { users, posts, likes } = schema;
const database = drizzle(connectionString, { schema });
// drizzle-kit accepts only a relative output directory.
const outputDirectory = await mkdtemp('node_modules/.drizzle-');
after(() => Promise.all([database.$client.end(), rm(outputDirectory, { recursive: true })]));

const runKit = (command, args, version = '1') =>
  runTool('drizzle-kit/bin.cjs', [command, '--dialect=postgresql', ...args], { SCHEMA_VERSION: version });
const pushSchema = (version) => runKit('push', ['--schema=drizzle/schema.js', `--url=${connectionString}`, '--verbose'], version);

test('applies generated migrations once', async () => {
  const migrationsFolder = `${outputDirectory}/migrations`;
  await runKit('generate', ['--schema=drizzle/schema.js', `--out=${migrationsFolder}`]);
  await migrate(database, { migrationsFolder });
  await migrate(database, { migrationsFolder });
  assert.match(await pushSchema('1'), /No changes detected/);
});

test('writes and queries relations', async () => {
  const [ada, bob] = await database.insert(users).values([{ email: 'ada@example.com' }, { email: 'bob@example.com' }]).returning();
  assert.deepEqual(ada.settings, { theme: 'dark' });
  await database.insert(users).values({ email: ada.email }).onConflictDoUpdate({ target: users.email, set: { role: 'writer' } });
  await database.insert(posts).values([{ authorId: ada.id, title: 'first', tags: ['a'] }, { authorId: ada.id, title: 'second', price: '2.5' }]);
  await database.insert(likes).values([{ postId: 2, userId: bob.id }, { postId: 2, userId: bob.id }]).onConflictDoNothing();

  const found = await database.query.users.findFirst({
    columns: { role: true },
    where: ilike(users.email, 'ADA%'),
    with: {
      posts: {
        columns: { title: true, price: true, tags: true },
        orderBy: desc(posts.id),
        with: { likes: { columns: { ordinal: true }, with: { user: { columns: { email: true } } } } },
      },
    },
  });
  assert.deepEqual(found, {
    role: 'writer',
    posts: [
      { title: 'second', price: '2.5', tags: null, likes: [{ ordinal: 1, user: { email: bob.email } }] },
      { title: 'first', price: '0', tags: ['a'], likes: [] },
    ],
  });
  const counts = await database.select({ email: users.email, postCount: count(posts.id) }).from(users)
    .leftJoin(posts, eq(posts.authorId, users.id)).groupBy(users.id).orderBy(users.email);
  assert.deepEqual(counts.map((row) => row.postCount), [2, 0]);
});

test('nests transactions', async () => {
  await database.transaction(async (outer) => {
    await outer.select().from(posts).for('update');
    await outer.update(posts).set({ price: sql`${posts.price} + 1` });
    await assert.rejects(outer.transaction(async (inner) => {
      await inner.delete(likes);
      await inner.update(posts).set({ price: '-1' });
    }), (error) => error.cause.constraint === 'posts_price_check');
  }, { isolationLevel: 'read committed' });
  assert.equal(await database.$count(likes), 1);
  assert.equal(await database.$count(posts, eq(posts.price, '3.50')), 1);
});

test('pushes an altered schema, and then finds no change', async () => {
  assert.match(await pushSchema('2'), /Changes applied/);
  assert.match(await pushSchema('2'), /No changes detected/);
  assert.equal((await database.execute(sql`UPDATE users SET role = 'admin' WHERE bio = ''`)).rowCount, 2);
});

test('introspects the schema', async () => {
  await runKit('pull', [`--url=${connectionString}`, `--out=${outputDirectory}/pulled`]);
  const pulled = await readFile(`${outputDirectory}/pulled/schema.ts`, 'utf8');
  for (const expected of [
    `pgEnum("role", ['reader', 'writer', 'admin'])`,
    'id: uuid().defaultRandom().primaryKey().notNull()',
    'email: varchar({ length: 200 }).notNull()',
    'check("posts_price_check", sql`price >= (0)::numeric`)',
    'primaryKey({ columns: [table.postId, table.userId]',
  ]) {
    assert.ok(pulled.includes(expected), `${expected} is not in:\n${pulled}`);
  }
});
