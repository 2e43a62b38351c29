// Usage: node session.mjs CONNECTION_URI SCHEMA_FILE. Prints the same lines as session.psql.
import { readFileSync } from 'node:fs';
import pg from 'pg';

const [connectionString, schemaFile] = process.argv.slice(2);
const client = new pg.Client({ connectionString });
await client.connect();

await client.query(readFileSync(schemaFile, 'utf8'));
for (const [name, title, year] of [['Austen', 'Emma', 1815], ['Borges', 'Ficciones', 1944]]) {
  const { rows: [author] } = await client.query('INSERT INTO authors (name) VALUES ($1) RETURNING id', [name]);
  await client.query('INSERT INTO books (author_id, title, details) VALUES ($1, $2, $3)', [author.id, title, { year }]);
}

await client.query('BEGIN');
await client.query('CREATE TABLE reviews (book_id uuid REFERENCES books (id))');
await client.query('ALTER TABLE books DROP COLUMN title');
await client.query('ROLLBACK');

const printErrorCode = (error) => console.log(error.code);
await client.query('INSERT INTO books (author_id, title) VALUES ($1, $2)', [99, 'Orphan']).catch(printErrorCode);
await client.query('SELECT * FROM reviews').catch(printErrorCode);
const { rows } = await client.query(
  'SELECT a.name, b.title, b.details FROM authors a JOIN books b ON b.author_id = a.id WHERE a.id > $1 ORDER BY a.name', [0]);
for (const row of rows) {
  console.log([row.name, row.title, row.details.year].join('|'));
}
await client.end();
