// Makes the Prisma 6 command line use its WebAssembly schema engine, because the native one is not an npm package.
import { PrismaPg } from '@prisma/adapter-pg';
import pg from 'pg';

// The adapter rejects the types that only catalogs have, on PostgreSQL too, so their columns are relabeled as text.
const TEXT_OID_BY_CATALOG_OID = { 18: 25, 19: 25, 1002: 1009, 1003: 1009 };

class CatalogPool extends pg.Pool {
  async query(...args) {
    const result = await super.query(...args);
    for (const field of result.fields ?? []) field.dataTypeID = TEXT_OID_BY_CATALOG_OID[field.dataTypeID] ?? field.dataTypeID;
    return result;
  }
}

// The engine never clears the 60-second timeout of its advisory lock, which would keep each command from exiting.
const setReferencedTimeout = globalThis.setTimeout;
globalThis.setTimeout = (callback, delay, ...args) => {
  const timer = setReferencedTimeout(callback, delay, ...args);
  return delay >= 60_000 ? timer.unref() : timer;
};

const createAdapter = (connectionString) => new PrismaPg(new CatalogPool({ connectionString, allowExitOnIdle: true }));

// `migrate dev` replays the history in a second database, which it cannot create itself. The native engine takes it from
// shadowDatabaseUrl and empties it first.
async function connectToShadowDb() {
  const shadow = await createAdapter(process.env.SHADOW_DATABASE_URL).connect();
  await shadow.executeScript('DROP SCHEMA public CASCADE; CREATE SCHEMA public');
  return shadow;
}

export default {
  experimental: { adapter: true },
  engine: 'js',
  schema: process.env.SCHEMA_PATH,
  adapter: async () => Object.assign(createAdapter(process.env.DATABASE_URL), { connectToShadowDb }),
};
