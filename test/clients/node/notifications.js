// DATABASE_URL and SECOND_DATABASE_URL reach one database through different query nodes.
import assert from 'node:assert/strict';
import { EventEmitter, once } from 'node:events';
import { createServer } from 'node:http';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { createAdapter } from '@socket.io/postgres-adapter';
import { makeWorkerUtils, run as runWorker } from 'graphile-worker';
import pg from 'pg';
import createSubscriber from 'pg-listen';
import postgres from 'postgres';
import { Server } from 'socket.io';
import { io as connectSocket } from 'socket.io-client';
import { connectionString } from './support.js';

const secondConnectionString = process.env.SECOND_DATABASE_URL;
const options = { timeout: 120_000 };

test('pg-listen receives JSON payloads', options, async (t) => {
  const [subscriber, publisher] = [connectionString, secondConnectionString].map((url) => createSubscriber({ connectionString: url }));
  t.after(() => Promise.all([subscriber.close(), publisher.close()]));
  await Promise.all([subscriber.connect(), publisher.connect()]);
  await subscriber.listenTo('My channel');
  const received = once(subscriber.notifications, 'My channel');
  await publisher.notify('My channel', { text: "it's é" });
  assert.deepEqual(await received, [{ text: "it's é" }]);
});

test('postgres.js receives the notifications of committed transactions in order', options, async (t) => {
  const [listener, sender] = [postgres(connectionString), postgres(secondConnectionString)];
  t.after(() => Promise.all([listener.end(), sender.end()]));
  const [payloads, events] = [[], new EventEmitter()];
  await listener.listen('news', (payload) => {
    payloads.push(payload);
    events.emit(payload);
  });
  const receivedLast = once(events, 'last');
  await sender.begin((sql) => sql`SELECT pg_notify('news', n::text) FROM generate_series(1, 3) n`);
  await assert.rejects(sender.begin((sql) => [sql`NOTIFY news, 'discarded'`, sql`SELECT 1 / 0`]), { code: '22012' });
  await sender.notify('news', 'last');
  await receivedLast;
  assert.deepEqual(payloads, ['1', '2', '3', 'last']);
});

test('graphile-worker runs jobs without polling', options, async (t) => {
  const events = new EventEmitter();
  const isListening = once(events, 'pool:listen:success');
  const worker = await runWorker({ connectionString, events, pollInterval: 3_600_000, taskList: { echo: () => {} } });
  const producer = await makeWorkerUtils({ connectionString: secondConnectionString });
  t.after(() => Promise.all([worker.stop(), producer.release()]));
  await isListening;
  for (let index = 0; index < 5; index++) {
    // The worker also looks for a job when it starts, and after each job.
    await sleep(200);
    const completion = once(events, 'job:complete');
    await producer.addJob('echo', { index });
    assert.deepEqual((await completion)[0].job.payload, { index });
  }
});

test('socket.io broadcasts between servers', options, async (t) => {
  const pools = [connectionString, secondConnectionString].map((url) => new pg.Pool({ connectionString: url }));
  await pools[0].query('CREATE TABLE socket_io_attachments (id bigserial UNIQUE, created_at timestamptz DEFAULT now(), payload bytea)');
  const servers = pools.map((pool) => new Server(createServer().listen(0, '127.0.0.1'), { adapter: createAdapter(pool) }));
  await once(servers[0].httpServer, 'listening');
  const socket = connectSocket(`http://127.0.0.1:${servers[0].httpServer.address().port}`);
  t.after(async () => {
    socket.close();
    await Promise.all(servers.map((server) => server.close()));
    await Promise.all(pools.map((pool) => pool.end()));
  });
  await once(socket, 'connect');
  // The adapter has no event for the start of its LISTEN.
  const probeTimer = setInterval(() => servers[1].emit('probe'), 100);
  await once(socket, 'probe', { signal: t.signal }).finally(() => clearInterval(probeTimer));
  // A message above 8,000 bytes goes through the table.
  for (const message of ['short', 'x'.repeat(20_000)]) {
    const received = once(socket, 'chat');
    servers[1].emit('chat', message);
    assert.deepEqual(await received, [message]);
  }
});
