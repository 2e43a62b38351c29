import { halfvec, index, pgTable, serial, text, vector } from 'drizzle-orm/pg-core';

export const guides = pgTable('guides', {
  id: serial().primaryKey(),
  title: text().notNull(),
  embedding: vector({ dimensions: 3 }),
  compact: halfvec({ dimensions: 3 }),
}, (table) => [
  index('guides_embedding').using('hnsw', table.embedding.op('vector_cosine_ops')).with({ m: '8' }),
  index('guides_compact').using('ivfflat', table.compact.op('halfvec_l2_ops')),
]);
