import 'reflect-metadata';
import assert from 'node:assert/strict';
import { after, test } from 'node:test';
import { DataSource, EntitySchema, ILike } from 'typeorm';
import { connectionString } from './support.js';

const defineEntities = (userColumns) => [
  new EntitySchema({
    name: 'User',
    columns: {
      id: { type: 'uuid', primary: true, generated: 'uuid' },
      email: { type: 'varchar', length: 100, unique: true, comment: 'login name' },
      role: { type: 'enum', enum: ['reader', 'writer'], default: 'reader' },
      settings: { type: 'jsonb', default: {} },
      createdAt: { type: 'timestamptz', createDate: true },
      ...userColumns,
    },
    relations: { posts: { type: 'one-to-many', target: 'Post', inverseSide: 'author', cascade: true } },
  }),
  new EntitySchema({
    name: 'Post',
    columns: {
      id: { type: 'int', primary: true, generated: true },
      title: { type: 'text', default: 'untitled' },
      price: { type: 'numeric', precision: 8, scale: 2, default: 0 },
      version: { type: 'int', version: true },
    },
    relations: {
      author: { type: 'many-to-one', target: 'User', inverseSide: 'posts', onDelete: 'CASCADE' },
      tags: { type: 'many-to-many', target: 'Tag', joinTable: true, cascade: true },
    },
    indices: [{ columns: ['title'], where: 'price > 0' }],
    checks: [{ expression: 'price >= 0' }],
  }),
  new EntitySchema({ name: 'Tag', columns: { name: { type: 'text', primary: true } } }),
];

const sources = [];
after(() => Promise.all(sources.map((source) => source.destroy())));

// Connects, synchronizes the schema, and requires that introspection then finds no difference.
async function synchronizeSchema(userColumns) {
  const source = await new DataSource({ type: 'postgres', url: connectionString, entities: defineEntities(userColumns), synchronize: true }).initialize();
  sources.push(source);
  assert.deepEqual((await source.driver.createSchemaBuilder().log()).upQueries, []);
  return source;
}

test('creates the schema', () => synchronizeSchema({}));

test('writes and queries relations', async () => {
  const users = sources[0].getRepository('User');
  await users.save({ email: 'ada@example.com', posts: [{ title: 'first', price: 2, tags: [{ name: 'math' }] }, { title: 'second' }] });
  await users.upsert([{ email: 'ada@example.com', role: 'writer' }, { email: 'bob@example.com' }], ['email']);
  const [[ada], count] = await users.findAndCount({
    where: { email: ILike('%EXAMPLE%') }, relations: { posts: { tags: true } }, order: { email: 'ASC' }, take: 1,
  });
  assert.deepEqual([count, ada.role, ada.posts.flatMap((post) => post.tags)], [2, 'writer', [{ name: 'math' }]]);
});

test('nests transactions', async () => {
  await sources[0].transaction('REPEATABLE READ', async (outer) => {
    await outer.findOne('Post', { where: { title: 'first' }, lock: { mode: 'pessimistic_write' } });
    await outer.increment('Post', { title: 'first' }, 'price', 3);
    await assert.rejects(outer.transaction((inner) => inner.update('Post', { title: 'second' }, { price: -1 })), { code: '23514' });
  });
  assert.equal(await sources[0].getRepository('Post').sum('price'), 5);
});

test('alters the schema, and drops it', async () => {
  const source = await synchronizeSchema({
    role: { type: 'enum', enum: ['reader', 'writer', 'admin'], default: 'reader' },
    nicknames: { type: 'text', array: true, default: [] },
  });
  assert.equal(await source.getRepository('User').countBy({ role: 'writer' }), 1);
  await source.dropDatabase();
  assert.equal(await source.createQueryRunner().hasTable('user'), false);
});
