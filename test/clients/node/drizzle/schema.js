import { relations, sql } from 'drizzle-orm';
import * as pg from 'drizzle-orm/pg-core';

// The second version of the schema adds and alters columns.
const isAltered = process.env.SCHEMA_VERSION === '2';

export const role = pg.pgEnum('role', ['reader', 'writer', ...(isAltered ? ['admin'] : [])]);

export const users = pg.pgTable('users', {
  id: pg.uuid().primaryKey().defaultRandom(),
  email: pg.varchar({ length: isAltered ? 200 : 100 }).notNull().unique(),
  role: role().notNull().default('reader'),
  settings: pg.jsonb().default({ theme: 'dark' }),
  createdAt: pg.timestamp('created_at', { withTimezone: true }).notNull().defaultNow(),
  ...(isAltered && { bio: pg.text().notNull().default('') }),
});

export const posts = pg.pgTable(
  'posts',
  {
    id: pg.serial().primaryKey(),
    authorId: pg.uuid('author_id').notNull().references(() => users.id, { onDelete: 'cascade' }),
    title: pg.text().notNull(),
    price: pg.numeric({ precision: 8, scale: 2 }).default('0.00'),
    tags: pg.text().array(),
    isDraft: pg.boolean('is_draft').default(false),
  },
  (table) => [
    pg.index('posts_author_index').on(table.authorId, table.id.desc()),
    pg.uniqueIndex('posts_title_index').on(table.title),
    pg.check('posts_price_check', sql`${table.price} >= 0`),
  ],
);

export const likes = pg.pgTable(
  'likes',
  {
    postId: pg.integer('post_id').notNull().references(() => posts.id, { onDelete: 'cascade' }),
    userId: pg.uuid('user_id').notNull().references(() => users.id),
    ordinal: pg.bigint({ mode: 'number' }).generatedAlwaysAsIdentity(),
  },
  (table) => [pg.primaryKey({ columns: [table.postId, table.userId] })],
);

export const userRelations = relations(users, ({ many }) => ({ posts: many(posts) }));
export const postRelations = relations(posts, ({ one, many }) => ({
  author: one(users, { fields: [posts.authorId], references: [users.id] }),
  likes: many(likes),
}));
export const likeRelations = relations(likes, ({ one }) => ({
  post: one(posts, { fields: [likes.postId], references: [posts.id] }),
  user: one(users, { fields: [likes.userId], references: [users.id] }),
}));
