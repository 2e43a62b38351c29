import assert from 'node:assert/strict';
import { after, test } from 'node:test';
import { Kysely, Migrator, PostgresDialect, sql } from 'kysely';
import { jsonArrayFrom, jsonObjectFrom } from 'kysely/helpers/postgres';
import pg from 'pg';
import { connectionString } from './support.js';

const database = new Kysely({ dialect: new PostgresDialect({ pool: new pg.Pool({ connectionString }) }) });
after(() => database.destroy());

const migrations = {
  '1_create': {
    up: (target) => target.schema.createTable('person')
      .addColumn('id', 'integer', (column) => column.primaryKey().generatedByDefaultAsIdentity())
      .addColumn('name', 'varchar(50)', (column) => column.notNull().unique())
      .addColumn('manager_id', 'integer', (column) => column.references('person.id').onDelete('set null'))
      .execute(),
  },
  '2_alter': {
    up: (target) => target.schema.alterTable('person').addColumn('salary', 'integer', (column) => column.defaultTo(10)).execute(),
    down: (target) => target.schema.alterTable('person').dropColumn('salary').execute(),
  },
};
const migrator = new Migrator({ db: database, provider: { getMigrations: async () => migrations } });

test('applies each migration once when migrators race', async () => {
  await migrator.migrateUp();
  const outcomes = await Promise.all([migrator.migrateToLatest(), migrator.migrateToLatest()]);
  assert.deepEqual(outcomes.map((outcome) => outcome.error), [undefined, undefined]);
  assert.deepEqual(outcomes.flatMap((outcome) => outcome.results).map((result) => result.migrationName), ['2_alter']);
});

test('queries relations and hierarchies', async () => {
  await database.insertInto('person').values([{ name: 'ada' }, { name: 'bob', manager_id: 1 }, { name: 'cy', manager_id: 2 }]).execute();
  const selectOthers = (builder) => builder.selectFrom('person as other').select('other.name');
  const bob = await database.selectFrom('person').where('name', '=', 'bob').select((builder) => [
    jsonObjectFrom(selectOthers(builder).whereRef('other.id', '=', 'person.manager_id')).as('manager'),
    jsonArrayFrom(selectOthers(builder).whereRef('other.manager_id', '=', 'person.id')).as('reports'),
  ]).executeTakeFirst();
  assert.deepEqual(bob, { manager: { name: 'ada' }, reports: [{ name: 'cy' }] });
  const chain = await database
    .withRecursive('chain', (query) => query.selectFrom('person').selectAll().where('id', '=', 3)
      .unionAll(query.selectFrom('person').innerJoin('chain', 'chain.manager_id', 'person.id').selectAll('person')))
    .selectFrom('chain').select('name').orderBy('id').execute();
  assert.deepEqual(chain.map((row) => row.name), ['ada', 'bob', 'cy']);
});

test('rolls back to a savepoint', async () => {
  const transaction = await database.startTransaction().execute();
  await transaction.updateTable('person').set({ salary: sql`salary * 2` }).execute();
  const nested = await transaction.savepoint('before_delete').execute();
  await nested.deleteFrom('person').execute();
  await nested.rollbackToSavepoint('before_delete').execute();
  await transaction.commit().execute();
  assert.deepEqual((await sql`SELECT sum(salary) FROM person`.execute(database)).rows, [{ sum: '60' }]);
});

test('reverts a migration, and introspects', async () => {
  assert.equal((await migrator.migrateDown()).error, undefined);
  const [table] = await database.introspection.getTables();
  assert.deepEqual(table.columns.map((column) => [column.name, column.dataType, column.isNullable, column.isAutoIncrementing]), [
    ['id', 'int4', false, true], ['name', 'varchar', false, false], ['manager_id', 'int4', true, false],
  ]);
});
