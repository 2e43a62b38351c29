import { eq, sql } from 'drizzle-orm';
import { drizzle } from 'drizzle-orm/node-postgres';
import * as schema from './schema.js';

const { authors, posts } = schema;
const database = drizzle(process.env.DATABASE_URL, { schema });

await database.transaction(async (transaction) => {
  const [author] = await transaction.insert(authors).values({ email: 'ada@example.com', name: 'Ada' })
    .onConflictDoUpdate({ target: authors.email, set: { name: sql`excluded.name` } }).returning();
  await transaction.insert(posts).values({ slug: 'hello', authorId: author.id, title: 'Hello, baltradb' }).onConflictDoNothing();
});

await database.update(posts).set({ viewCount: sql`${posts.viewCount} + 1` }).where(eq(posts.slug, 'hello'));

for (const author of await database.query.authors.findMany({ with: { posts: { orderBy: posts.createdAt } } })) {
  for (const post of author.posts) console.log(`${author.name} wrote "${post.title}" (${post.viewCount} views)`);
}
await database.$client.end();
