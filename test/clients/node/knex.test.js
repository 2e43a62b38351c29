import assert from 'node:assert/strict';
import { after, test } from 'node:test';
import createKnex from 'knex';
import { connectionString } from './support.js';

const migrations = {
  create: {
    up: ({ schema }) => schema
      .createTable('users', (table) => {
        table.increments();
        table.string('email').notNullable().unique();
        table.enu('role', ['reader', 'writer']).defaultTo('reader');
        table.string('age');
        table.timestamps(true, true);
      })
      .createTable('orders', (table) => {
        table.bigIncrements();
        table.integer('user_id').references('users.id').onDelete('CASCADE').index();
        table.decimal('total', 8, 2).comment('in euros');
        table.jsonb('details');
      }),
    down: ({ schema }) => schema.dropTable('orders').dropTable('users'),
  },
  retype: {
    up: ({ schema }) => schema.alterTable('users', (table) => {
      table.integer('age').notNullable().defaultTo(0).alter();
      table.renameColumn('role', 'kind');
    }),
    down: ({ schema }) => schema.alterTable('users', (table) => table.renameColumn('kind', 'role')),
  },
};
const migrationSource = { getMigrations: async () => Object.keys(migrations), getMigrationName: String, getMigration: (name) => migrations[name] };
const knex = createKnex({ client: 'pg', connection: connectionString, migrations: { migrationSource } });
after(() => knex.destroy());

test('migrates a table that has rows', async () => {
  await knex.migrate.up();
  await knex('users').insert([{ email: 'ada@example.com', age: '36' }, { email: 'bob@example.com', age: '7' }]);
  await knex.migrate.latest();
  const columns = await knex('users').columnInfo();
  assert.deepEqual(columns.age, { type: 'integer', maxLength: null, nullable: false, defaultValue: '0' });
  assert.equal(columns.kind.defaultValue, "'reader'::text");
  assert.deepEqual(await knex('users').where('age', '>', 18).pluck('email'), ['ada@example.com']);
});

test('writes and queries', async () => {
  await knex.batchInsert('orders', [1, 1, 2].map((id, index) => ({ user_id: id, total: index + 0.5, details: { gift: { wrapped: index === 1 } } })), 2);
  await knex('users').insert({ email: 'bob@example.com', kind: 'writer' }).onConflict('email').merge(['kind']);
  const totals = await knex('users').join('orders', 'user_id', 'users.id').select('kind').sum('total').groupBy('kind').orderBy('kind');
  assert.deepEqual(totals, [{ kind: 'reader', sum: '2.00' }, { kind: 'writer', sum: '2.50' }]);
  assert.deepEqual(await knex('orders').whereJsonPath('details', '$.gift.wrapped', '=', 'true').pluck('id'), ['2']);
});

test('nests transactions', async () => {
  await knex.transaction(async (outer) => {
    await outer('users').where({ id: 1 }).del();
    await assert.rejects(outer.transaction((inner) => inner('users').update({ kind: 'invalid' })), { code: '23514' });
  });
  assert.deepEqual(await knex('orders').count().first(), { count: '1' });
});

test('reverts every migration', async () => {
  await knex.migrate.rollback(undefined, true);
  assert.equal(await knex.schema.hasTable('users'), false);
});
