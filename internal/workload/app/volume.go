package app

import "fmt"

// EventBytes is about the size of one loaded event with its index entries.
const EventBytes = 350

// VolumeMixes are the kinds of traffic of a database with loaded events, by name.
var VolumeMixes = map[string]Mix{
	"inserts": {makeEventInsert(uuidEvents)},
	"blocks":  {{"transaction", 1, (*Tenant).sendTip}},
	"joins":   {{"three-table join", 1, (*Tenant).listComments}},
}

// FormatEventLoad returns a statement that inserts countPerPost rows for each post into a table of ViralSchema, with a UUID key,
// two foreign keys and three indexes.
func FormatEventLoad(countPerPost int) string {
	return fmt.Sprintf(`INSERT INTO %s (post_id, user_id, kind, details)
SELECT id, author_id, 'view', jsonb_build_object('duration', duration, 'session', gen_random_uuid(), 'request', gen_random_uuid())
FROM posts, generate_series(1, %d) AS duration`, viralTableNames[uuidEvents], countPerPost)
}

// GetPostCount returns the number of posts of a Dataset with userCount users.
func GetPostCount(userCount int) int { return userCount * postsPerUser }
