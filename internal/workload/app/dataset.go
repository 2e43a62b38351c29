// Package app is the application that the workloads simulate: a blog's schema, data and queries. Every immutable value
// is a function of the database's name, and every mutable one is a counter whose bounds the client tracks, so every
// answer can be checked under concurrency.
package app

import (
	"encoding/binary"
	"fmt"
	"hash/fnv"
	"iter"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/google/uuid"

	"github.com/baltra/baltradb/internal/sqlstate"
	"github.com/baltra/baltradb/internal/workload/client"
)

const (
	// MinUserCount is the size of an idle database.
	MinUserCount = 2
	postsPerUser = 10
	// BytesPerUser is about the stored size of a user with its posts, its comment and their index entries.
	BytesPerUser = 1750
	// A load has scriptCount transactions, unless that puts their size outside these bounds.
	scriptCount, minUsersPerScript, maxUsersPerScript = 8, 25, 250
)

// The kinds of row that have a UUID.
const (
	userKind uint64 = iota
	postKind
	commentKind
)

const commonSchema = `
CREATE TABLE users (
  id uuid PRIMARY KEY,
  email text NOT NULL UNIQUE,
  name text NOT NULL,
  profile jsonb NOT NULL,
  credits_spent bigint NOT NULL DEFAULT 0,
  created_at timestamptz NOT NULL DEFAULT now(),
  custom_%[1]x %[2]s
);
CREATE TABLE posts (
  id uuid PRIMARY KEY,
  author_id uuid NOT NULL REFERENCES users (id) ON DELETE CASCADE,
  number integer NOT NULL,
  title text NOT NULL,
  like_count bigint NOT NULL DEFAULT 0,
  credits_earned bigint NOT NULL DEFAULT 0
);
CREATE INDEX posts_by_author ON posts (author_id, number);
CREATE TABLE comments (
  id uuid PRIMARY KEY,
  post_id uuid NOT NULL REFERENCES posts (id) ON DELETE CASCADE,
  author_id uuid NOT NULL REFERENCES users (id),
  number bigint NOT NULL,
  body text NOT NULL,
  created_at timestamptz NOT NULL DEFAULT now()
);
CREATE INDEX comments_by_post ON comments (post_id, number);
CREATE TABLE preferences (
  user_id uuid NOT NULL REFERENCES users (id),
  name text NOT NULL,
  value jsonb NOT NULL,
  write_count bigint NOT NULL,
  PRIMARY KEY (user_id, name)
);
CREATE TABLE tips (
  id uuid PRIMARY KEY DEFAULT gen_random_uuid(),
  user_id uuid NOT NULL REFERENCES users (id),
  post_id uuid NOT NULL REFERENCES posts (id)
);
`

var customColumnTypes = []string{"text", "integer", "boolean", "numeric(10,2)", "jsonb", "date"}

// Dataset is the initial content of one database. No two datasets have the same schema or share a value.
type Dataset struct {
	// Name is the database's name.
	Name string
	seed uint64
}

// NewDataset returns the dataset of the named database.
func NewDataset(name string) Dataset {
	hash := fnv.New64a()
	hash.Write([]byte(name))
	return Dataset{Name: name, seed: rand.NewPCG(hash.Sum64(), 0).Uint64()}
}

// MakeScripts returns the transactions that create the schema and userCount users, with their posts and comments.
func (d Dataset) MakeScripts(userCount int) []string {
	return slices.Collect(d.IterateScripts(0, userCount))
}

// IterateScripts yields the transactions that remain once loadedCount of userCount users exist.
func (d Dataset) IterateScripts(loadedCount, userCount int) iter.Seq[string] {
	return func(yield func(string) bool) {
		usersPerScript := min(max(userCount/scriptCount, minUsersPerScript), maxUsersPerScript)
		for firstUser := loadedCount; firstUser < userCount; firstUser += usersPerScript {
			script := d.makeInserts(firstUser, min(userCount, firstUser+usersPerScript))
			if firstUser == 0 {
				script = d.makeSchema() + script
			}
			if !yield(script) {
				return
			}
		}
	}
}

// CountLoadedUsers returns the loadedCount of IterateScripts.
func CountLoadedUsers(connection *client.Connection) (int, error) {
	counts, err := queryIntegersByKey(connection, "SELECT 0, count(*) FROM users")
	if client.GetSQLState(err) == sqlstate.UndefinedTable {
		return 0, nil
	}
	return int(counts["0"]), err
}

func (d Dataset) makeSchema() string {
	schema := fmt.Sprintf(commonSchema, uint32(d.seed), customColumnTypes[d.seed%uint64(len(customColumnTypes))])
	for index := range d.seed >> 32 % 3 {
		schema += fmt.Sprintf("CREATE TABLE feature_%d (id serial PRIMARY KEY, owner_id uuid REFERENCES users (id), payload jsonb);\n", index)
	}
	return schema
}

// makeInserts inlines its values, which contain no quote: a database name has none.
func (d Dataset) makeInserts(firstUser, endUser int) string {
	var users, posts, comments []string
	for user := firstUser; user < endUser; user++ {
		users = append(users, formatTuple(d.makeUserRow(user)...))
		for post := user * postsPerUser; post < (user+1)*postsPerUser; post++ {
			posts = append(posts, formatTuple(d.makePostID(post), d.makeUserID(user), strconv.Itoa(post), d.makeTitle(post)))
		}
		comments = append(comments, formatTuple(d.makeCommentRow(user*postsPerUser, 1)...))
	}
	return "INSERT INTO users (id, email, name, profile) VALUES " + strings.Join(users, ", ") +
		";\nINSERT INTO posts (id, author_id, number, title) VALUES " + strings.Join(posts, ", ") +
		";\nINSERT INTO comments (id, post_id, author_id, number, body) VALUES " + strings.Join(comments, ", ")
}

func formatTuple(values ...string) string { return "('" + strings.Join(values, "', '") + "')" }

func (d Dataset) makeID(kind uint64, index int, number int64) string {
	var id uuid.UUID
	source := rand.NewPCG(d.seed+uint64(number), kind<<56|uint64(index))
	binary.BigEndian.PutUint64(id[:8], source.Uint64())
	binary.BigEndian.PutUint64(id[8:], source.Uint64())
	return id.String()
}

func (d Dataset) makeUserID(user int) string { return d.makeID(userKind, user, 0) }

func (d Dataset) makePostID(post int) string { return d.makeID(postKind, post, 0) }

func (d Dataset) makeUserName(user int) string { return "User " + strconv.Itoa(user) + " of " + d.Name }

// makeUserRow returns id, email, name and profile, the last in jsonb's output format.
func (d Dataset) makeUserRow(user int) []string {
	number := strconv.Itoa(user)
	return []string{
		d.makeUserID(user), "user" + number + "@" + d.Name + ".example", d.makeUserName(user),
		`{"rank": ` + number + `, "site": "` + d.Name + `", "topics": ["travel", "food"]}`,
	}
}

func (d Dataset) makeTitle(post int) string { return "Post " + strconv.Itoa(post) + " on " + d.Name }

// getCommentAuthor returns a user who is loaded no later than the post.
func getCommentAuthor(post int, number int64) int { return int(number % int64(post/postsPerUser+1)) }

func (d Dataset) makeCommentBody(post int, number int64) string {
	return "Comment " + strconv.FormatInt(number, 10) + " about " + d.makeTitle(post)
}

// makeCommentRow returns id, post_id, author_id, number and body.
func (d Dataset) makeCommentRow(post int, number int64) []string {
	return []string{
		d.makeID(commentKind, post, number), d.makePostID(post), d.makeUserID(getCommentAuthor(post, number)),
		strconv.FormatInt(number, 10), d.makeCommentBody(post, number),
	}
}
