// Inserts rows through the pools of node-postgres and Prisma until its input ends. Prints "ready" once both have inserted,
// and finally the number of acknowledged rows and the errors. TestDrainedQueryNodesFailNoStatement runs it.
import { mkdtemp, rm, writeFile } from 'node:fs/promises';
import { resolve } from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import { PrismaPg } from '@prisma/adapter-pg';
import pg from 'pg';
import { connectionString, runTool } from './support.js';

const directory = resolve(await mkdtemp('node_modules/.prisma-'));
await writeFile(`${directory}/schema.prisma`, `
generator client {
  provider = "prisma-client-js"
  output   = "./client"
}
datasource db {
  provider = "postgresql"
}
model writes {
  id     String @id @default(uuid()) @db.Uuid
  driver String
}`);
// Naming an existing file as the native engine keeps the command line from downloading one.
await runTool('prisma/build/index.js', ['generate', `--schema=${directory}/schema.prisma`], { PRISMA_SCHEMA_ENGINE_BINARY: process.execPath, CHECKPOINT_DISABLE: '1' });
const { PrismaClient } = await import(`${directory}/client/index.js`);

const poolOptions = { connectionString, maxLifetimeSeconds: Number(process.env.MAX_LIFETIME_SECONDS) };
const pool = new pg.Pool(poolOptions);
const prisma = new PrismaClient({ adapter: new PrismaPg(poolOptions), transactionOptions: { maxWait: 60_000, timeout: 60_000 } });
const errors = [];
pool.on('error', (error) => errors.push(`idle connection: ${error.message}`));

const operations = {
  'node-postgres': () => pool.query("INSERT INTO writes (driver) VALUES ('node-postgres')"),
  prisma: () => prisma.$transaction((transaction) => transaction.writes.create({ data: { driver: 'prisma' } })),
};
let rowCount = 0;
async function runOperation(driver) {
  await operations[driver]().then(() => rowCount++, (error) => errors.push(`${driver}: ${error.message}`));
}

const drivers = Object.keys(operations);
await Promise.all(drivers.map(runOperation));
console.log('ready');
process.stdin.resume();
await Promise.all([...drivers, ...drivers, ...drivers].map(async (driver) => {
  while (!process.stdin.readableEnded) {
    await runOperation(driver);
    await sleep(10);
  }
}));
await Promise.all([pool.end(), prisma.$disconnect(), rm(directory, { recursive: true })]);
console.log(JSON.stringify({ rowCount, errors }));
