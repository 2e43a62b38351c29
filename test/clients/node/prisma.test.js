import assert from 'node:assert/strict';
import { mkdir, mkdtemp, readFile, rm, writeFile } from 'node:fs/promises';
import { resolve } from 'node:path';
import { after, test } from 'node:test';
import { PrismaPg } from '@prisma/adapter-pg';
import { connectionString, runTool } from './support.js';

const directory = resolve(await mkdtemp('node_modules/.prisma-'));
const schemaPath = `${directory}/schema.prisma`;
const schema = await readFile('prisma/schema.prisma', 'utf8');
// Naming an existing file as each native engine keeps the command lines from downloading one. Neither is run.
const environment = { PRISMA_SCHEMA_ENGINE_BINARY: process.execPath, PRISMA_QUERY_ENGINE_LIBRARY: process.execPath, CHECKPOINT_DISABLE: '1' };

await writeFile(schemaPath, schema);
await runTool('prisma/build/index.js', ['generate', `--schema=${schemaPath}`], environment);
const { PrismaClient } = await import(`${directory}/client/index.js`);
const prisma = new PrismaClient({ adapter: new PrismaPg({ connectionString }) });
after(() => Promise.all([prisma.$disconnect(), rm(directory, { recursive: true })]));

async function runEngine(schemaText, ...args) {
  await writeFile(schemaPath, schemaText.replace('provider = "postgresql"', '$&\n  url = env("DATABASE_URL")'));
  return runTool('prisma-schema-engine/build/index.js', [...args, '--config=prisma/engine.config.js'], { ...environment, SCHEMA_PATH: schemaPath });
}
const pushSchema = (text) => runEngine(text, 'db', 'push', '--skip-generate', '--accept-data-loss');

test('deploys a migration, and then finds no change', async () => {
  const script = await runEngine(schema, 'migrate', 'diff', '--from-empty', `--to-schema-datamodel=${schemaPath}`, '--script');
  await mkdir(`${directory}/migrations/0_init`, { recursive: true });
  await writeFile(`${directory}/migrations/0_init/migration.sql`, script.slice(script.indexOf('-- '), script.lastIndexOf(';') + 1));
  assert.match(await runEngine(schema, 'migrate', 'deploy'), /successfully applied/);
  assert.match(await pushSchema(schema), /already in sync/);
});

test('develops a migration in a shadow database', async () => {
  await writeFile(`${directory}/migrations/migration_lock.toml`, 'provider = "postgresql"\n');
  const extended = `${schema}\nmodel Note {\n  id Int @id @default(autoincrement())\n}\n`;
  const developSchema = (text, name) => runEngine(text, 'migrate', 'dev', `--name=${name}`, '--skip-generate');
  assert.match(await developSchema(extended, 'add_note'), /created and applied/);
  assert.match(await developSchema(extended, 'unchanged'), /Already in sync/);
});

test('writes nested records and queries relations', async () => {
  const posts = [{ title: 'first', price: 2.5, keywords: ['a'], tags: { create: { name: 'math' } } }, { title: 'second' }];
  await prisma.user.create({ data: { email: 'ada@example.com', settings: { editor: { theme: 'dark' } }, posts: { create: posts } } });
  await prisma.user.createMany({ data: [{ email: 'ada@example.com' }, { email: 'bob@example.com' }], skipDuplicates: true });
  await prisma.user.upsert({ where: { email: 'ada@example.com' }, create: { email: 'ada@example.com' }, update: { role: 'WRITER' } });
  await assert.rejects(prisma.user.create({ data: { email: 'bob@example.com' } }), { code: 'P2002' });

  for (const relationLoadStrategy of ['query', 'join']) {
    const found = await prisma.user.findMany({
      relationLoadStrategy,
      where: {
        role: { in: ['WRITER'] },
        email: { contains: 'ADA', mode: 'insensitive' },
        settings: { path: ['editor', 'theme'], equals: 'dark' },
        posts: { some: { keywords: { has: 'a' } } },
      },
      select: { _count: true, posts: { select: { title: true, tags: true }, orderBy: { price: 'desc' }, take: 1 } },
    });
    assert.deepEqual(found, [{ _count: { posts: 2 }, posts: [{ title: 'first', tags: [{ name: 'math' }] }] }]);
  }
  const [group] = await prisma.post.groupBy({ by: 'authorId', _sum: { price: true }, having: { price: { _max: { gt: 1 } } } });
  assert.equal(group._sum.price.toString(), '2.5');
  assert.deepEqual(await prisma.post.findMany({ cursor: { id: 1 }, skip: 1, take: 5, select: { id: true } }), [{ id: 2 }]);
});

test('nests transactions', async () => {
  await prisma.$transaction(async (outer) => {
    await outer.post.updateMany({ data: { price: { increment: 1 } } });
    await assert.rejects(outer.$transaction(async (inner) => {
      await inner.user.deleteMany();
      throw new Error('undo');
    }), /undo/);
  }, { isolationLevel: 'Serializable', timeout: 60_000, maxWait: 60_000 });
  assert.equal(await prisma.post.count({ where: { price: { gte: 1 } } }), 2);
});

test('pushes an altered schema, and introspects it', async () => {
  const altered = schema.replace('VarChar(100)', 'VarChar(200)\n  age Int @default(18)').replace('WRITER\n', 'WRITER\n  ADMIN\n');
  assert.match(await pushSchema(altered), /now in sync/);
  assert.match(await pushSchema(altered), /already in sync/);
  const pulled = (await runEngine(schema, 'db', 'pull', '--print')).replaceAll(/ +/g, ' ');
  for (const expected of ['age Int @default(18)', '@unique @db.VarChar(200)', '@@index([price(sort: Desc)])', 'onDelete: Cascade', 'ADMIN']) {
    assert.ok(pulled.includes(expected), `${expected} is not in:\n${pulled}`);
  }
});
