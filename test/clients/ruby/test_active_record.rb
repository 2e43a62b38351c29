# The life cycle of a Rails application's database.
require 'active_record'
require 'minitest/autorun'
require 'stringio'

ActiveRecord::Base.establish_connection(ENV.fetch('DATABASE_URL'))
ActiveRecord::Migration.verbose = false

class User < ActiveRecord::Base
  has_many :posts
end

class Post < ActiveRecord::Base
  belongs_to :user, counter_cache: true
end

class ActiveRecordTest < Minitest::Test
  def setup
    @connection = ActiveRecord::Base.connection
    ActiveRecord::Schema.define(version: 1) do
      enable_extension 'citext'
      create_table :users, id: :uuid, force: :cascade do |table|
        table.citext :email, null: false, index: { unique: true }
        table.jsonb :settings, default: {}
        table.string :tags, array: true, default: []
        table.daterange :stay
        table.integer :posts_count, default: 0
        table.check_constraint 'posts_count >= 0', name: 'valid_count'
      end
      create_table :posts, force: :cascade do |table|
        table.references :user, type: :uuid, foreign_key: { on_delete: :cascade }
        table.string :slug, index: { unique: true }
        table.index %i[user_id id], order: { id: :desc }, where: 'slug IS NOT NULL'
      end
    end
    @user = User.create!(email: 'Ada@example.com', tags: %w[a b], stay: Date.new(2024, 1, 1)...Date.new(2024, 2, 1))
    %w[first second].each { |slug| @user.posts.create!(slug: slug) }
  end

  def dump_schema
    ActiveRecord::SchemaDumper.dump(@connection, StringIO.new).string
  end

  def test_altered_schema_survives_a_dump_and_load
    @connection.add_column :posts, :views, :string
    @connection.change_column :posts, :views, :integer, using: 'views::integer', default: 0
    @connection.rename_column :posts, :views, :view_count
    @connection.change_column_null :posts, :view_count, false, 0
    schema = dump_schema
    assert_includes schema, 't.integer "view_count", default: 0, null: false'
    assert_includes schema, 'order: { id: :desc }, where: "(slug IS NOT NULL)"'
    assert_includes schema, 'add_foreign_key "posts", "users", on_delete: :cascade'
    eval(schema)
    assert_equal schema, dump_schema
  end

  def test_queries_return_typed_values
    user = User.eager_load(:posts).find_by!(email: 'ada@EXAMPLE.com')
    assert_equal [%w[a b], @user.stay, 2], [user.tags, user.stay, user.posts_count]
    assert_equal %w[first second], user.posts.map(&:slug).sort
    assert_equal({ 'Ada@example.com' => 2 }, User.joins(:posts).group(:email).count)
  end

  def test_upsert_and_cascade
    Post.upsert_all([{ slug: 'first', user_id: nil }, { slug: 'third', user_id: @user.id }], unique_by: :slug)
    @user.delete
    assert_equal %w[first], Post.pluck(:slug)
  end

  def test_nested_transaction_rolls_back_alone
    User.transaction do
      @user.reload.lock!.update!(settings: { theme: 'dark' })
      User.transaction(requires_new: true) do
        Post.delete_all
        raise ActiveRecord::Rollback
      end
      assert_predicate Post.create_or_find_by(slug: 'first'), :persisted?
    end
    assert_equal [2, { 'theme' => 'dark' }], [Post.count, @user.reload.settings]
  end
end
