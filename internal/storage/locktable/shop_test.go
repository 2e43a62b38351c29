package locktable

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/kv/message"
)

// shopClient runs page views and carts, which start with the same statement, in virtual time.
type shopClient struct {
	block *transaction
	// statements has the locks of each remaining statement of the block.
	statements [][]message.Lock
	isCart     bool
	isWaiting  bool
	nextAt     time.Duration
}

type shopCounts struct{ viewCount, cartCount, failedCartCount int }

func (c *shopClient) startBlock(f *fixture, random *rand.Rand, cartPercentage int) {
	const class, productCount = 7, 10
	products := random.Perm(productCount)[:2]
	c.block, c.isCart = f.beginBlock(class), random.IntN(100) < cartPercentage
	c.statements = [][]message.Lock{{makeShownRead(class, products[0])}, nil}
	if c.isCart {
		update := func(id int) []message.Lock {
			return []message.Lock{makeLock(message.ModeRow, id), makeLock(message.ModeWrite, id)}
		}
		c.statements = append(c.statements, update(products[0]), []message.Lock{makeShownRead(class, products[1])}, nil, update(products[1]))
	}
	c.block.locker.IsOptional = true
}

// runShop has 64 clients, whose statements are 4 to 8 ms apart.
func runShop(f *fixture, seed uint64, cartPercentage int, duration time.Duration) (counts shopCounts) {
	random, clients := rand.New(rand.NewPCG(seed, 0)), make([]shopClient, 64)
	step := func(c *shopClient) {
		if c.block == nil {
			c.startBlock(f, random, cartPercentage)
		}
		outcome := Granted
		if len(c.statements) > 0 {
			// A cart writes from its second statement on.
			c.block.locker.IsOptional = c.block.locker.IsOptional && (!c.isCart || len(c.statements) == 6)
			c.block.locker.Writes = !c.block.locker.IsOptional
			outcome = c.block.acquire(c.statements[0]...)
		}
		c.isWaiting, c.nextAt = outcome == Waiting, f.now+time.Duration(4+random.IntN(5))*time.Millisecond
		switch {
		case outcome == Waiting:
			f.Find(c.block.id).Waiter = c
			return
		case outcome == Granted && len(c.statements) > 0:
			c.statements = c.statements[1:]
			return
		case outcome == Granted:
			c.block.commit()
		case c.isCart:
			counts.failedCartCount++
		}
		f.Finish(c.block.id, f.now)
		c.block = nil
		if c.isCart {
			counts.cartCount++
		} else {
			counts.viewCount++
		}
	}
	defer func() {
		for _, c := range clients {
			if c.block != nil {
				f.Finish(c.block.id, f.now)
			}
		}
	}()
	for end := f.now + duration; f.now < end; f.now += time.Millisecond {
		if f.now%TickInterval == 0 {
			f.now -= TickInterval
			f.advance(TickInterval)
		}
		for index := range clients {
			if c := &clients[index]; !c.isWaiting && c.nextAt <= f.now {
				step(c)
			}
		}
		for _, woken := range f.TakeWoken() {
			if c, isClient := woken.Waiter.(*shopClient); isClient && c.block != nil && c.block.id == woken.txnID {
				c.isWaiting, c.nextAt, woken.Waiter = false, f.now, nil
			}
		}
	}
	return counts
}

func TestPageViewsDoNotDiluteTheFailuresOfCarts(t *testing.T) {
	f := newFixture(t)
	runShop(f, 1, 2, time.Minute)
	counts := runShop(f, 2, 2, 10*time.Minute)
	require.Greater(t, counts.cartCount, 1000)
	require.Less(t, counts.failedCartCount, counts.cartCount/200, "%+v", counts)
}
