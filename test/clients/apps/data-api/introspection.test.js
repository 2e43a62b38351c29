// Runs on the database of examples/row-security.
import assert from 'node:assert/strict';
import { createRequire } from 'node:module';
import { test } from 'node:test';
import { PostgresMeta } from '@supabase/postgres-meta';
import pg from 'pg';
import { postgraphile } from 'postgraphile';
import { makePgService } from 'postgraphile/adaptors/pg';
import { grafast } from 'postgraphile/grafast';
import { PostGraphileAmberPreset } from 'postgraphile/presets/amber';
import { createPostGraphileSchema } from 'postgraphile-core';

// PostGraphile 5 needs this function of Node.js 22.
Promise.withResolvers ??= () => {
  const resolvers = {};
  resolvers.promise = new Promise((resolve, reject) => Object.assign(resolvers, { resolve, reject }));
  return resolvers;
};

const connectionString = process.env.DATABASE_URL;
const source = '{ allNotes { nodes { body } } }';

function assertPublicNotes({ data, errors }) {
  assert.ifError(errors);
  assert.deepEqual(data.allNotes.nodes.map((note) => note.body), ["Ada's post", "Bo's post"]);
}

test('PostGraphile 5 applies the role of a request', async (t) => {
  const instance = postgraphile({
    extends: [PostGraphileAmberPreset],
    pgServices: [makePgService({ connectionString, pubsub: false, pgSettings: { role: 'anon' } })],
  });
  t.after(() => instance.release());
  assertPublicNotes(await grafast({ ...(await instance.getSchemaResult()), source, requestContext: {} }));
});

test('PostGraphile 4 applies the role of a request', async (t) => {
  const { graphql } = createRequire(import.meta.resolve('postgraphile-core'))('graphql');
  const pgClient = new pg.Client({ connectionString });
  await pgClient.connect();
  t.after(() => pgClient.end());
  const schema = await createPostGraphileSchema(connectionString, ['public'], { ignoreRBAC: false });
  await pgClient.query('BEGIN; SET LOCAL ROLE anon');
  assertPublicNotes(await graphql({ schema, source, contextValue: { pgClient } }));
});

test('postgres-meta lists every kind of object', async (t) => {
  const meta = new PostgresMeta({ connectionString });
  t.after(() => meta.end());
  // Column privileges read pg_authid, which PostgreSQL refuses to a database's owner too.
  for (const kind of Object.keys(meta).filter((key) => meta[key].list && key !== 'columnPrivileges')) {
    await t.test(kind, async () => assert.ifError((await meta[kind].list({})).error));
  }
  const { data: policies } = await meta.policies.list();
  assert.deepEqual(policies.find((policy) => policy.name === 'own_notes').roles, ['authenticated']);
});
