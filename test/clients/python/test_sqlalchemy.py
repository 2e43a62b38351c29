"""SQLAlchemy's ORM and reflection, with Alembic's operations and schema comparison."""

import os
import unittest

import sqlalchemy as sa
from alembic.autogenerate import compare_metadata
from alembic.migration import MigrationContext
from alembic.operations import Operations
from sqlalchemy import orm
from sqlalchemy.dialects import postgresql

engine = sa.create_engine(sa.engine.make_url(os.environ["DATABASE_URL"]).set(drivername="postgresql"), future=True)
Base = orm.declarative_base()


class User(Base):
    __tablename__ = "users"
    id = sa.Column(sa.Integer, primary_key=True)
    email = sa.Column(sa.String(100), nullable=False, unique=True, comment="login name")
    role = sa.Column(sa.Enum("reader", "writer", name="role"), server_default="reader")
    settings = sa.Column(postgresql.JSONB)
    created_at = sa.Column(sa.DateTime(timezone=True), server_default=sa.func.now())
    posts = orm.relationship("Post", cascade="all, delete", passive_deletes=True, order_by="Post.id")


class Post(Base):
    __tablename__ = "posts"
    id = sa.Column(sa.BigInteger, sa.Identity(), primary_key=True)
    user_id = sa.Column(sa.ForeignKey("users.id", ondelete="CASCADE"), index=True)
    tags = sa.Column(postgresql.ARRAY(sa.Text))
    score = sa.Column(sa.Integer, sa.CheckConstraint("score >= 0", name="score_is_not_negative"), default=0)


def list_differences(connection):
    context = MigrationContext.configure(connection, opts={"compare_type": True, "compare_server_default": True})
    return compare_metadata(context, Base.metadata)


class LifeCycleTest(unittest.TestCase):
    """The tests run in name order, and each continues from the previous one."""

    def test_1_create_schema(self):
        Base.metadata.create_all(engine)
        Base.metadata.create_all(engine)
        with engine.connect() as connection:
            self.assertEqual(list_differences(connection), [])

    def test_2_write_and_query(self):
        with orm.Session(engine) as session, session.begin():
            session.add(User(email="ada@example.com", settings={"theme": "dark"}, posts=[Post(tags=["a"], score=2), Post(score=3)]))
            session.flush()
            insert = postgresql.insert(User).values([{"email": "ada@example.com"}, {"email": "bob@example.com"}])
            session.execute(insert.on_conflict_do_update(index_elements=["email"], set_={"role": "writer"}))
        with orm.Session(engine) as session:
            query = session.query(User).filter(User.settings["theme"].astext == "dark", User.posts.any(Post.tags.contains(["a"])))
            ada = query.options(orm.joinedload(User.posts)).limit(1).one()
            self.assertEqual((ada.role, [post.score for post in ada.posts]), ("writer", [2, 3]))
            totals = sa.select(sa.func.sum(Post.score)).select_from(User).outerjoin(Post).group_by(User.id).order_by(User.id)
            self.assertEqual(session.execute(totals.execution_options(stream_results=True)).scalars().all(), [5, None])

    def test_3_nested_transactions(self):
        with orm.Session(engine) as session, session.begin():
            session.query(Post).update({"score": Post.score + 1})
            with self.assertRaises(sa.exc.IntegrityError), session.begin_nested():
                session.add(Post(score=-1))
            self.assertEqual(session.query(sa.func.sum(Post.score)).scalar(), 7)

    def test_4_alter_and_reflect(self):
        with engine.begin() as connection:
            operations = Operations(MigrationContext.configure(connection))
            operations.add_column("users", sa.Column("age", sa.SmallInteger, nullable=False, server_default="18"))
            operations.alter_column("posts", "score", type_=sa.Numeric(6, 1), postgresql_using="score / 2.0")
            operations.create_unique_constraint("posts_user_score_key", "posts", ["user_id", "score"])
            kinds = [difference[0][0] if isinstance(difference, list) else difference[0] for difference in list_differences(connection)]
        self.assertCountEqual(kinds, ["remove_column", "modify_type", "remove_constraint"])
        inspector = sa.inspect(engine)
        self.assertEqual(inspector.get_foreign_keys("posts")[0]["options"], {"ondelete": "CASCADE"})
        self.assertEqual(inspector.get_check_constraints("posts")[0]["sqltext"], "score >= (0)::numeric")
        self.assertEqual(inspector.get_enums()[0]["labels"], ["reader", "writer"])

    def test_5_drop_schema(self):
        Base.metadata.drop_all(engine)
        self.assertEqual(sa.inspect(engine).get_table_names(), [])


unittest.main(failfast=True)
