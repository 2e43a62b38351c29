package app

import (
	"math/rand/v2"
	"slices"

	"github.com/baltra/baltradb/internal/workload/client"
)

// PageStatementCount is the number of statements of the last operation of PageMix.
const PageStatementCount = 5

// PageMix is FullMix with pages, which hold a fifth of its statements. An average operation of it counts as PageMixWeight.
var (
	PageMix       = slices.Concat(FullMix, Mix{{"page of five statements", 5, (*Tenant).loadDependentPage}})
	PageMixWeight = (100 + 5*PageStatementCount) / 105.0
)

// loadDependentPage finds a user, lists the user's posts, shows one with its comments, and likes it. Each statement's key is
// in an earlier answer, which has been checked by then.
func (t *Tenant) loadDependentPage(connection *client.Connection, random *rand.Rand) error {
	user := PickZipf(random, len(t.users))
	cursor := (user + 1) * postsPerUser
	post := cursor - 1 - random.IntN(postPageSize)
	if err := t.findUserByEmail(connection, user); err != nil {
		return err
	} else if err := t.listPostsBefore(connection, user, cursor); err != nil {
		return err
	} else if err := t.joinPostWithAuthor(connection, post); err != nil {
		return err
	} else if err := t.listCommentsOfPost(connection, post); err != nil {
		return err
	}
	return t.incrementLikeCount(connection, post)
}
