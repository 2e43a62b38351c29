package app

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/baltra/baltradb/internal/workload/client"
)

const (
	postPageSize    = 5
	commentPageSize = 5
)

// Operation is one request of the app. Its Run function checks the answer.
type Operation struct {
	Name string
	// Weight is the operation's percentage of FullMix.
	Weight int
	Run    func(*Tenant, *client.Connection, *rand.Rand) error
}

// Mix is a set of operations.
type Mix []Operation

// The mixes. FullMix has 85% reads.
var (
	ReadMix = Mix{
		{"user by key", 25, (*Tenant).getUser},
		{"user by email", 5, (*Tenant).getUserByEmail},
		{"post by key", 20, (*Tenant).getPost},
		{"page of posts", 15, (*Tenant).listPosts},
		{"two-table join", 12, (*Tenant).getPostWithAuthor},
		{"three-table join", 8, (*Tenant).listComments},
	}
	WriteMix = Mix{
		{"insert", 5, (*Tenant).insertComment},
		{"upsert", 3, (*Tenant).upsertPreference},
		{"counter", 4, (*Tenant).likePost},
	}
	FullMix   = slices.Concat(ReadMix, WriteMix, Mix{{"transaction", 3, (*Tenant).sendTip}})
	HotRowMix = Mix{{"hot row", 1, (*Tenant).likeFirstPost}}
)

// PickIndex returns the index of a random operation, by weight.
func (m Mix) PickIndex(random *rand.Rand) int {
	totalWeight := 0
	for _, operation := range m {
		totalWeight += operation.Weight
	}
	index := 0
	for remainder := random.IntN(totalWeight); remainder >= m[index].Weight; index++ {
		remainder -= m[index].Weight
	}
	return index
}

// PickZipf returns an index below count with the probability that GetZipfShare returns.
func PickZipf(random *rand.Rand, count int) int {
	return min(int(math.Pow(float64(count+1), random.Float64())), count) - 1
}

// GetZipfShare returns the probability of an index, which is about proportional to 1/(index+1.5): Zipf's law with
// exponent 1.
func GetZipfShare(index, count int) float64 {
	return math.Log(float64(index+2)/float64(index+1)) / math.Log(float64(count+1))
}

func (t *Tenant) getUser(connection *client.Connection, random *rand.Rand) error {
	row := t.makeUserRow(PickZipf(random, len(t.users)))
	return expectRows(connection, client.Rows{row}, "SELECT id, email, name, profile FROM users WHERE id = $1", row[0])
}

func (t *Tenant) getUserByEmail(connection *client.Connection, random *rand.Rand) error {
	return t.findUserByEmail(connection, PickZipf(random, len(t.users)))
}

func (t *Tenant) findUserByEmail(connection *client.Connection, user int) error {
	row := t.makeUserRow(user)
	return expectRows(connection, client.Rows{{row[0], t.Name}}, "SELECT id, profile ->> 'site' FROM users WHERE email = $1", row[1])
}

func (t *Tenant) getPost(connection *client.Connection, random *rand.Rand) error {
	post := PickZipf(random, len(t.posts))
	return t.posts[post].likeCount.expectValue(connection, 0, []string{t.makeTitle(post)},
		"SELECT title, like_count FROM posts WHERE id = $1", t.makePostID(post))
}

func (t *Tenant) listPosts(connection *client.Connection, random *rand.Rand) error {
	user := PickZipf(random, len(t.users))
	return t.listPostsBefore(connection, user, (user+1)*postsPerUser-random.IntN(postsPerUser))
}

func (t *Tenant) listPostsBefore(connection *client.Connection, user, cursor int) error {
	firstPost := user * postsPerUser
	var expected client.Rows
	for post := cursor - 1; post >= max(firstPost, cursor-postPageSize); post-- {
		expected = append(expected, []string{t.makePostID(post), t.makeTitle(post)})
	}
	return expectRows(connection, expected,
		"SELECT id, title FROM posts WHERE author_id = $1 AND number < $2 ORDER BY number DESC LIMIT $3",
		t.makeUserID(user), strconv.Itoa(cursor), strconv.Itoa(postPageSize))
}

func (t *Tenant) getPostWithAuthor(connection *client.Connection, random *rand.Rand) error {
	return t.joinPostWithAuthor(connection, PickZipf(random, len(t.posts)))
}

func (d Dataset) joinPostWithAuthor(connection *client.Connection, post int) error {
	return expectRows(connection, client.Rows{{d.makeTitle(post), d.makeUserName(post / postsPerUser)}},
		"SELECT p.title, u.name FROM posts p JOIN users u ON u.id = p.author_id WHERE p.id = $1", d.makePostID(post))
}

// RunFirstQuery runs the join that an idle database's first request makes.
func (d Dataset) RunFirstQuery(connection *client.Connection, random *rand.Rand) error {
	return d.joinPostWithAuthor(connection, random.IntN(MinUserCount*postsPerUser))
}

func (t *Tenant) listComments(connection *client.Connection, random *rand.Rand) error {
	return t.listCommentsOfPost(connection, PickZipf(random, len(t.posts)))
}

// listCommentsOfPost expects, at each position, a comment at least as new as the acknowledged one of that rank.
func (t *Tenant) listCommentsOfPost(connection *client.Connection, post int) error {
	state := &t.posts[post]
	state.mutex.Lock()
	minimums := state.newestComments
	state.mutex.Unlock()
	minRowCount := min(state.commentCount.acknowledged.Load(), commentPageSize)
	rows, err := connection.Query(`SELECT c.number, c.body, u.name, p.title FROM comments c
JOIN users u ON u.id = c.author_id JOIN posts p ON p.id = c.post_id WHERE c.post_id = $1 ORDER BY c.number DESC LIMIT $2`,
		t.makePostID(post), strconv.Itoa(commentPageSize))
	if err != nil {
		return err
	}
	maxRowCount, maximum := min(state.commentCount.attempted.Load(), commentPageSize), state.lastCommentNumber.Load()
	if rowCount := int64(len(rows)); rowCount < minRowCount || rowCount > maxRowCount {
		return newWrongAnswer("post %d has the newest comments %q, expected %d to %d rows", post, rows, minRowCount, maxRowCount)
	}
	for index, row := range rows {
		number, err := strconv.ParseInt(row[0], 10, 64)
		if err != nil || number < max(1, minimums[index]) || number > maximum {
			return newWrongAnswer("post %d has the newest comments %q, expected descending numbers of at least %v", post, rows, minimums)
		}
		expected := []string{row[0], t.makeCommentBody(post, number), t.makeUserName(getCommentAuthor(post, number)), t.makeTitle(post)}
		if !slices.Equal(row, expected) {
			return newWrongAnswer("post %d has the comment %q, expected %q", post, row, expected)
		}
		maximum = number - 1
	}
	return nil
}

func (t *Tenant) insertComment(connection *client.Connection, random *rand.Rand) error {
	post := PickZipf(random, len(t.posts))
	state := &t.posts[post]
	number := state.lastCommentNumber.Add(1)
	row := t.makeCommentRow(post, number)
	err := state.commentCount.track(func() error {
		return expectRows(connection, client.Rows{row[:1]},
			"INSERT INTO comments (id, post_id, author_id, number, body) VALUES ($1, $2, $3, $4, $5) RETURNING id", row...)
	})
	if err == nil {
		state.acknowledgeComment(number)
	}
	return err
}

func (s *postState) acknowledgeComment(number int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, existing := range s.newestComments {
		s.newestComments[index], number = max(existing, number), min(existing, number)
	}
}

func (t *Tenant) upsertPreference(connection *client.Connection, random *rand.Rand) error {
	user := PickZipf(random, len(t.users))
	return t.users[user].preferenceWriteCount.increment(connection,
		`INSERT INTO preferences (user_id, name, value, write_count) VALUES ($1, 'theme', $2, 1)
ON CONFLICT (user_id, name) DO UPDATE SET value = excluded.value, write_count = preferences.write_count + 1 RETURNING write_count`,
		t.makeUserID(user), `{"hue": `+strconv.Itoa(random.IntN(360))+`}`)
}

func (t *Tenant) likePost(connection *client.Connection, random *rand.Rand) error {
	return t.incrementLikeCount(connection, PickZipf(random, len(t.posts)))
}

func (t *Tenant) likeFirstPost(connection *client.Connection, _ *rand.Rand) error {
	return t.incrementLikeCount(connection, 0)
}

func (t *Tenant) incrementLikeCount(connection *client.Connection, post int) error {
	return t.posts[post].likeCount.increment(connection,
		"UPDATE posts SET like_count = like_count + 1 WHERE id = $1 RETURNING like_count", t.makePostID(post))
}

// sendTip is an explicit transaction that, like most apps, does not retry a serialization failure.
func (t *Tenant) sendTip(connection *client.Connection, random *rand.Rand) error {
	userID, postID := t.makeUserID(PickZipf(random, len(t.users))), t.makePostID(PickZipf(random, len(t.posts)))
	steps := []struct {
		statement string
		arguments []string
	}{
		{"UPDATE users SET credits_spent = credits_spent + 1 WHERE id = $1 RETURNING id", []string{userID}},
		{"UPDATE posts SET credits_earned = credits_earned + 1 WHERE id = $1 RETURNING id", []string{postID}},
		{"INSERT INTO tips (user_id, post_id) VALUES ($1, $2) RETURNING user_id, post_id", []string{userID, postID}},
	}
	return runBlock(connection, func() error {
		for _, step := range steps {
			if err := expectRows(connection, client.Rows{step.arguments}, step.statement, step.arguments...); err != nil {
				return err
			}
		}
		return nil
	}, func() error { return t.tipCount.track(func() error { return connection.Execute("COMMIT") }) })
}

// runBlock begins a transaction, and calls commit if body succeeds. Otherwise it rolls back.
func runBlock(connection *client.Connection, body, commit func() error) error {
	if err := connection.Execute("BEGIN"); err != nil {
		return err
	}
	if err := body(); err != nil {
		if connection.Execute("ROLLBACK") != nil {
			connection.Close()
		}
		return err
	}
	return commit()
}

// RunMigration adds a column with a default, reads it from an existing row, and drops it.
func (d Dataset) RunMigration(connection *client.Connection, random *rand.Rand) error {
	value := strconv.Itoa(int(random.Int32()))
	column := "migrated_" + value
	if err := connection.Execute("ALTER TABLE posts ADD COLUMN IF NOT EXISTS " + column + " integer NOT NULL DEFAULT " + value); err != nil {
		return err
	}
	if err := expectRows(connection, client.Rows{{value}}, "SELECT "+column+" FROM posts WHERE id = $1", d.makePostID(0)); err != nil {
		return err
	}
	return connection.Execute("ALTER TABLE posts DROP COLUMN " + column)
}
