import assert from 'node:assert/strict';
import { after, test } from 'node:test';
import { DataTypes, Op, Sequelize, UniqueConstraintError } from 'sequelize';
import { connectionString } from './support.js';

const sequelize = new Sequelize(connectionString, { logging: false, timezone: '+02:00' });
after(() => sequelize.close());

const userAttributes = {
  email: { type: DataTypes.STRING(100), allowNull: false, unique: true },
  role: { type: DataTypes.ENUM('reader', 'writer'), defaultValue: 'reader' },
  settings: DataTypes.JSONB,
};
const User = sequelize.define('User', userAttributes, { paranoid: true });
const Post = sequelize.define('Post', { title: DataTypes.TEXT, views: { type: DataTypes.INTEGER, defaultValue: 0 } }, { indexes: [{ fields: ['title'] }] });
const Tag = sequelize.define('Tag', { name: { type: DataTypes.STRING, primaryKey: true } }, { timestamps: false });
User.hasMany(Post, { onDelete: 'CASCADE' });
Post.belongsToMany(Tag, { through: 'PostTags' });

test('creates the schema, and finds it again', async () => {
  await sequelize.sync();
  await sequelize.sync();
  assert.deepEqual((await sequelize.getQueryInterface().showAllTables()).sort(), ['PostTags', 'Posts', 'Tags', 'Users']);
});

test('creates a row once when findOrCreate races', async () => {
  const outcomes = await Promise.all([1, 2, 3].map(() => User.findOrCreate({ where: { email: 'bob@example.com' } })));
  assert.equal(outcomes.filter(([, isCreated]) => isCreated).length, 1);
  assert.equal(new Set(outcomes.map(([user]) => user.id)).size, 1);
  await assert.rejects(User.create({ email: 'bob@example.com' }), (error) => error instanceof UniqueConstraintError && error.fields.email === 'bob@example.com');
});

test('writes and queries associations', async () => {
  const values = { email: 'ada@example.com', settings: { theme: 'dark' }, Posts: [{ title: 'first', Tags: [{ name: 'math' }] }, { title: 'second' }] };
  await User.create(values, { include: { model: Post, include: Tag } });
  await User.upsert({ email: 'ada@example.com', role: 'writer' });
  await User.destroy({ where: { email: 'bob@example.com' } });
  const { count, rows: [ada] } = await User.findAndCountAll({
    where: { settings: { theme: 'dark' }, email: { [Op.iLike]: 'ADA%' } },
    include: { model: Post, required: true, include: Tag }, order: [[Post, 'title']], limit: 5, distinct: true,
  });
  assert.deepEqual([count, ada.role, ada.Posts.map((post) => post.Tags.length)], [1, 'writer', [1, 0]]);
});

test('nests transactions', async () => {
  await sequelize.transaction(async (transaction) => {
    await Post.increment('views', { where: {}, transaction });
    await assert.rejects(sequelize.transaction({ transaction }, async (nested) => {
      await Post.destroy({ where: {}, transaction: nested });
      throw new Error('undo');
    }), /undo/);
  });
  assert.equal(await Post.sum('views'), 2);
});

test('alters the schema, and introspects it', async () => {
  sequelize.define('User', { ...userAttributes, role: DataTypes.ENUM('reader', 'editor', 'writer'), age: DataTypes.SMALLINT }, { paranoid: true });
  await sequelize.sync({ alter: true });
  const queryInterface = sequelize.getQueryInterface();
  const columns = await queryInterface.describeTable('Users');
  assert.deepEqual([columns.age.type, columns.role.special.sort(), columns.id.primaryKey], ['SMALLINT', ['editor', 'reader', 'writer'], true]);
  const references = await queryInterface.getForeignKeyReferencesForTable('PostTags');
  assert.deepEqual(references.map((reference) => reference.referencedTableName).sort(), ['Posts', 'Tags']);
  await sequelize.drop({ cascade: true });
  await queryInterface.dropAllEnums();
});
