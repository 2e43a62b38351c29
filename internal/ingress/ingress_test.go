package ingress

import (
	"context"
	"crypto"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// manualProcessors is one processor whose Yield waits for a value of yields.
type manualProcessors struct {
	yields     chan struct{}
	hasBacklog atomic.Bool
}

func (*manualProcessors) GetProcessorCount() int { return 1 }
func (p *manualProcessors) Yield()               { <-p.yields }
func (p *manualProcessors) HasBacklog() bool     { return p.hasBacklog.Load() }

type queueTest struct {
	manualProcessors
	ctx        context.Context
	controller *Controller
	mutex      sync.Mutex
	admitted   []string
}

// startQueueTest returns a test whose dispatcher is running.
func startQueueTest(t *testing.T, maxSessionlessCount int) *queueTest {
	q := &queueTest{ctx: t.Context(), manualProcessors: manualProcessors{yields: make(chan struct{})}}
	q.controller = NewController(Config{Processors: q, MaxSessionlessCount: maxSessionlessCount})
	t.Cleanup(func() { close(q.yields) })
	ticket, _ := q.register()
	defer ticket.Close()
	require.NoError(t, ticket.WaitForLogin(q.ctx, "first"))
	return q
}

func (q *queueTest) register() (ticket *Ticket, client net.Conn) {
	client, server := net.Pipe()
	return q.controller.Register(server), client
}

type arrival struct {
	class  stepClass
	source string
	port   uint16
	name   string
}

func (q *queueTest) addSteps(label string, count int, from arrival) {
	for range count {
		ticket, _ := q.register()
		ticket.SetOrigin(netip.MustParseAddr(from.source), from.port)
		go func() {
			if ticket.waitForTurn(q.ctx, from.class, from.name) == nil {
				q.mutex.Lock()
				defer q.mutex.Unlock()
				q.admitted = append(q.admitted, label)
			}
		}()
		synctest.Wait()
	}
}

// endYields returns the labels of the steps that count yields admit.
func (q *queueTest) endYields(count int) []string {
	q.admitted = nil
	for range count {
		q.yields <- struct{}{}
		synctest.Wait()
	}
	return q.admitted
}

func TestAnyAttributeSeparatesNeighborFromStorm(t *testing.T) {
	storm := arrival{classKeyExchange, "2001:db8::1", 6000, "storm"}
	for name, neighbor := range map[string]arrival{
		"source":      {classKeyExchange, "2001:db8:0:1::1", 6000, "storm"},
		"port":        {classKeyExchange, "2001:db8::1", 6001, "storm"},
		"server name": {classKeyExchange, "2001:db8::1", 6000, "shop"},
	} {
		synctest.Test(t, func(t *testing.T) {
			q := startQueueTest(t, 1000)
			q.addSteps("storm", 100, storm)
			q.addSteps("neighbor", 1, neighbor)
			q.addSteps("storm", 100, arrival{classKeyExchange, "2001:db8::2", 6000, "storm"})
			require.Equal(t, []string{"neighbor"}, q.endYields(yieldCount), name)
		})
	}
}

func TestLoginsPrecedeKeyExchangesWithoutStarvingThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := startQueueTest(t, 1000)
		q.addSteps("wrong password", 2*len(preferredClasses), arrival{classLogin, "10.0.0.1", 5432, "shop"})
		q.endYields(yieldCount * 2 * len(preferredClasses))
		q.addSteps("owner", 1, arrival{classLogin, "10.0.0.2", 5432, "shop"})
		q.addSteps("neighbor", 1, arrival{classLogin, "10.0.0.1", 5432, "blog"})
		q.addSteps("wrong password", 100, arrival{classLogin, "10.0.0.1", 5432, "shop"})
		q.addSteps("unknown", 100, arrival{classKeyExchange, "10.0.0.1", 5432, ""})
		require.Equal(t, []string{"neighbor", "unknown", "owner", "wrong password"}, q.endYields(yieldCount*len(preferredClasses)))
	})
}

func TestFirstConnectionPrecedesGrowingPools(t *testing.T) {
	for _, class := range []stepClass{classKeyExchange, classLogin} {
		synctest.Test(t, func(t *testing.T) {
			const poolCount = 100
			q := startQueueTest(t, 1000)
			growPools := func() {
				for index := range poolCount {
					q.addSteps("pool", 1, arrival{class, "10.0.0.1", 5432, fmt.Sprint("pool", index)})
				}
			}
			growPools()
			q.endYields(yieldCount * poolCount)
			q.addSteps("first", 1, arrival{class, "10.0.0.1", 5432, "idle"})
			growPools()
			require.Equal(t, []string{"first"}, q.endYields(yieldCount))
		})
	}
}

func TestBurstOfFirstConnectionsDoesNotDelayGrowingPool(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, pool := startQueueTest(t, 1000), arrival{classKeyExchange, "10.0.0.1", 5432, "shop"}
		q.addSteps("pool", 1, pool)
		q.endYields(yieldCount)
		for index := range 100 {
			q.addSteps("first", 1, arrival{classKeyExchange, "10.0.0.1", 5432, fmt.Sprint("cron", index)})
		}
		q.addSteps("pool", 1, pool)
		require.Equal(t, []string{"first", "pool"}, q.endYields(2*yieldCount))
	})
}

func TestClosedConnectionsAreNotCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := startQueueTest(t, 1000)
		ticket, _ := q.register()
		ticket.QueueKeyExchange("shop.example", func(error) {})
		q.endYields(yieldCount)
		for _, name := range []string{"shop", "blog"} {
			ticket.QueueLogin(name, func(error) {})
			q.endYields(yieldCount)
		}
		require.Len(t, q.controller.connectionCounts, 2)
		ticket.Close()
		require.Empty(t, q.controller.connectionCounts)
	})
}

func TestKeyExchangesWaitInRoomOfMissingSessions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxSessionlessCount = 10
		q, spareSessionCount, refusalCount := startQueueTest(t, maxSessionlessCount), 90, 0
		q.controller.config.GetSpareSessionCount = func() int { return spareSessionCount }
		started, _ := q.register()
		queueKeyExchanges := func(count int) {
			for range count {
				ticket, _ := q.register()
				ticket.QueueKeyExchange("shop.example", func(err error) {
					if err != nil {
						refusalCount++
					}
				})
			}
		}
		queueKeyExchanges(maxSessionlessCount + spareSessionCount - 1)
		require.Zero(t, refusalCount)
		queueKeyExchanges(5)
		require.Equal(t, 5, refusalCount)
		spareSessionCount = 0
		queueKeyExchanges(100)
		require.Equal(t, maxSessionlessCount-1, q.controller.queue.getLength())
		require.NoError(t, started.GetRefusal())
	})
}

func TestBacklogOfStatementsSlowsSteps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := startQueueTest(t, 1000)
		q.addSteps("storm", 100, arrival{classKeyExchange, "10.0.0.1", 5432, ""})
		require.Len(t, q.endYields(yieldCount*backlogYieldCount), backlogYieldCount)
		q.hasBacklog.Store(true)
		require.Len(t, q.endYields(yieldCount*backlogYieldCount), yieldCount)
	})
}

func TestStepsKeepTheirShareWhileYieldsAreSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := startQueueTest(t, 1000)
		q.addSteps("pool", 100, arrival{classKeyExchange, "10.0.0.1", 5432, ""})
		q.hasBacklog.Store(true)
		for yieldTime, expectedCount := range map[time.Duration]int{reservedDivisor * baseStepTime: 1, time.Second: int(maxRoundTime / baseStepTime)} {
			time.Sleep(yieldTime)
			require.Len(t, q.endYields(1), expectedCount)
		}
	})
}

// slowSigner takes its value for each signature.
type slowSigner time.Duration

func (slowSigner) Public() crypto.PublicKey { return nil }

func (s slowSigner) Sign(io.Reader, []byte, crypto.SignerOpts) ([]byte, error) {
	time.Sleep(time.Duration(s))
	return nil, nil
}

func TestExpensiveCertificateGetsNoFurtherSteps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		certificate := &tls.Certificate{Certificate: [][]byte{{1}}, PrivateKey: slowSigner(20 * time.Microsecond)}
		tlsConfig := &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return certificate, nil }}
		processors := &slowProcessors{}
		queue := newStepQueue(Config{Processors: processors, TLSConfig: tlsConfig})
		require.Equal(t, 2, queue.waitForRound())
		require.Equal(t, 1, processors.yieldCount)
		certificate = &tls.Certificate{Certificate: [][]byte{{2}}, PrivateKey: slowSigner(30 * time.Millisecond)}
		require.Equal(t, 1, queue.waitForRound())
		require.Equal(t, 1+yieldCount, processors.yieldCount)
	})
}

// slowProcessors is one processor whose Yield takes a second.
type slowProcessors struct {
	manualProcessors
	yieldCount int
}

func (p *slowProcessors) Yield() {
	p.yieldCount++
	time.Sleep(time.Second)
}

func TestLongWaitGivesTooManyConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := startQueueTest(t, 1000)
		ticket, _ := q.register()
		require.Equal(t, errQueueFull, ticket.WaitForLogin(t.Context(), "shop"))
		require.Zero(t, q.controller.queue.getLength())
	})
}

func TestNewConnectionEvictsOldestUnauthenticatedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := startQueueTest(t, 2)
		ticket, authenticated := q.register()
		ticket.Release()
		_, oldest := q.register()
		_, newer := q.register()
		q.register()
		time.Sleep(2 * refusalTimeout)
		require.ErrorIs(t, oldest.SetDeadline(time.Time{}), io.ErrClosedPipe)
		require.NoError(t, newer.SetDeadline(time.Time{}))
		require.NoError(t, authenticated.SetDeadline(time.Time{}))
	})
}

func TestStormDoesNotEvictSlowNeighbors(t *testing.T) {
	const maxSessionlessCount, poolSize = 200, 20
	for _, attributeIndex := range []int{attributeSource, attributePort, attributeName} {
		synctest.Test(t, func(t *testing.T) {
			q := startQueueTest(t, maxSessionlessCount)
			var clients []net.Conn
			for _, value := range slices.Concat(slices.Repeat([]string{"neighbor"}, poolSize), slices.Repeat([]string{"storm"}, 5*maxSessionlessCount)) {
				ticket, client := q.register()
				ticket.setAttribute(attributeIndex, value)
				clients = append(clients, client)
			}
			time.Sleep(2 * refusalTimeout)
			expected := slices.Concat(clients[:poolSize], clients[len(clients)-maxSessionlessCount+poolSize:])
			openClients := slices.DeleteFunc(clients, func(client net.Conn) bool { return client.SetDeadline(time.Time{}) != nil })
			require.True(t, slices.Equal(expected, openClients), "attribute %d", attributeIndex)
		})
	}
}

func TestHTTPServerQueuesKeyExchanges(t *testing.T) {
	q := startQueueTest(t, 1000)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		fmt.Fprint(writer, GetTicket(request.Context()) != nil)
		GetTicket(request.Context()).Release()
	}))
	server.Config.TLSConfig = new(tls.Config)
	q.controller.ConfigureHTTPServer(server.Config)
	server.TLS = server.Config.TLSConfig
	server.StartTLS()
	defer server.Close()
	var hasWaited atomic.Bool
	var yielder sync.WaitGroup
	ctx, cancel := context.WithCancel(q.ctx)
	defer yielder.Wait()
	defer cancel()
	yielder.Go(func() {
		for ctx.Err() == nil && !hasWaited.Load() {
			time.Sleep(time.Millisecond)
			hasWaited.Store(q.controller.queue.getLength() == 1)
		}
		for range yieldCount {
			select {
			case q.yields <- struct{}{}:
			case <-ctx.Done():
			}
		}
	})
	response, err := server.Client().Get(server.URL)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, "true", string(body))
	require.True(t, hasWaited.Load())
}

func TestQueuedStepResumesOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, outcomes := startQueueTest(t, 2), make(chan error, 10)
		for range 3 {
			ticket, _ := q.register()
			ticket.QueueLogin("shop", func(err error) { outcomes <- err })
		}
		require.Equal(t, errQueueFull, <-outcomes, "the first is evicted")
		q.endYields(yieldCount)
		require.NoError(t, <-outcomes, "the third is admitted")
		require.Equal(t, errQueueFull, <-outcomes, "the second times out")
		q.register()
		ticket, _ := q.register()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, ticket.WaitForLogin(ctx, "shop"), context.DeadlineExceeded)
		require.Empty(t, outcomes)
		require.Zero(t, q.controller.queue.getLength())
	})
}

func TestRequestWithoutCredentialsDelaysTheNextOne(t *testing.T) {
	for _, isAuthenticated := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			q, server := startQueueTest(t, 1000), new(http.Server)
			q.controller.ConfigureHTTPServer(server)
			_, transport := net.Pipe()
			ticket := GetTicket(server.ConnContext(q.ctx, transport))
			server.ConnState(transport, http.StateActive)
			if isAuthenticated {
				ticket.Release()
			}
			var isIdle atomic.Bool
			go func() {
				server.ConnState(transport, http.StateIdle)
				isIdle.Store(true)
			}()
			synctest.Wait()
			require.Equal(t, isAuthenticated, isIdle.Load())
			q.endYields(yieldCount)
			require.True(t, isIdle.Load())
			require.False(t, ticket.HasLogin())
		})
	}
}

// peerSocket is a connection from peer.
type peerSocket struct {
	net.Conn
	peer string
}

func (s peerSocket) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(s.peer)} }

func TestUntrustedOriginsDoNotOutrankNeighbors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := startQueueTest(t, 1000)
		q.controller.config.TrustedProxies = []netip.Prefix{netip.MustParsePrefix("10.0.0.0/24")}
		addStep := func(label, peer string, origin uint8) {
			_, server := net.Pipe()
			ticket := q.controller.Register(peerSocket{server, peer})
			ticket.SetOrigin(netip.AddrFrom4([4]byte{192, 0, 2, origin}), 6000+uint16(origin))
			ticket.QueueKeyExchange("", func(error) { q.admitted = append(q.admitted, label) })
		}
		for index := range uint8(100) {
			addStep("storm", "10.0.1.1", index+2)
			addStep("storm", "10.0.1.1", index+102)
			addStep("neighbor", "10.0.0.1", 0)
		}
		addStep("rare neighbor", "10.0.0.1", 1)
		addStep("neighbor", "10.0.0.1", 0)
		require.Equal(t, slices.Concat([]string{"rare neighbor"}, slices.Repeat([]string{"neighbor"}, 50)), q.endYields(51*yieldCount))
	})
}
