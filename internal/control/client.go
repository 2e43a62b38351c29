package control

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"time"

	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kvclient/routing"
	"github.com/baltra/baltradb/internal/network"
	"github.com/baltra/baltradb/internal/rpc"
)

const (
	// AnnounceInterval is the time between two announcements of a query node.
	AnnounceInterval = time.Second
	// CallTimeout bounds a call to a node.
	CallTimeout = 10 * time.Second
)

// Config says how to reach a cluster.
type Config struct {
	// JoinAddresses are the addresses of some storage nodes.
	JoinAddresses []string
	// SecretFile is the path of the cluster secret. Without it, only loopback addresses are allowed.
	SecretFile string
	// AcceptedSecretFiles hold other secrets that peers may have during a rotation.
	AcceptedSecretFiles []string
	Logger              *slog.Logger
	// Network is rpc.Config.Network.
	Network network.Network
	// MaxVersion is rpc.Config.MaxVersion.
	MaxVersion clusterconfig.Version
}

// Client is a connection to a cluster. It is safe for concurrent use.
type Client struct {
	identity Identity
	endpoint *rpc.Endpoint
	router   *routing.Router
	settings *clusterconfig.Cache
	// ctx is canceled by Close.
	ctx    context.Context
	cancel context.CancelFunc
}

func openEndpoint(config Config) (*rpc.Endpoint, error) {
	if len(config.JoinAddresses) == 0 {
		return nil, errors.New("at least one join address is required")
	}
	credentials, err := rpc.LoadCredentials(config.SecretFile, config.AcceptedSecretFiles...)
	if err != nil {
		return nil, err
	}
	return rpc.NewEndpoint(rpc.Config{Credentials: credentials, Logger: config.Logger, Network: config.Network, UsesEventLoop: true, MaxVersion: config.MaxVersion}), nil
}

// Connect waits until a join address belongs to an initialized cluster.
func Connect(ctx context.Context, config Config) (*Client, error) {
	endpoint, err := openEndpoint(config)
	if err != nil {
		return nil, err
	}
	state, err := PollAddresses(ctx, endpoint, config, func(_ context.Context, _ string, state NodeState) (NodeState, error) { return state, nil })
	if err != nil {
		endpoint.Close()
		return nil, err
	}
	client := newClient(endpoint, state.Identity, config.JoinAddresses)
	client.adoptSettings(state.Settings)
	return client, nil
}

func newClient(endpoint *rpc.Endpoint, identity Identity, joinAddresses []string) *Client {
	endpoint.SetIdentity(identity.ClusterID, 0)
	c := &Client{identity: identity, endpoint: endpoint, router: routing.NewRouter(endpoint, joinAddresses), settings: clusterconfig.NewCache(nil)}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	go c.router.FollowChanges(c.ctx)
	return c
}

// GetIdentity returns the cluster's identity.
func (c *Client) GetIdentity() Identity { return c.identity }

// GetSender returns the data path to the cluster.
func (c *Client) GetSender() *routing.Router { return c.router }

// Close fails the requests in flight and stops the background work.
func (c *Client) Close() {
	c.cancel()
	c.endpoint.Close()
}

// callAnyNode calls a procedure on the first storage node that serves it.
func callAnyNode[Request, Reply any](
	ctx context.Context, c *Client, procedure Procedure[Request, Reply], request Request,
) (reply Reply, err error) {
	ctx, cancel := context.WithTimeout(ctx, CallTimeout)
	defer cancel()
	for _, address := range c.router.ListContactAddresses() {
		if reply, err = procedure.CallNode(ctx, c.endpoint, address, 0, request); err == nil {
			return reply, nil
		}
	}
	return reply, fmt.Errorf("no storage node answered: %w", err)
}

// AnnounceQueryNode lists this process as a query node until Close. Its ID is zero until the system range has allocated one. It does not block.
func (c *Client) AnnounceQueryNode(address, failureDomain string) {
	allocatedIDs := make(chan kv.NodeID, 1)
	go c.allocateNodeID(allocatedIDs)
	go func() {
		ticker := time.NewTicker(AnnounceInterval)
		defer ticker.Stop()
		node := Node{Role: RoleQuery, Address: address, FailureDomain: failureDomain, Release: clusterconfig.Release, MaxVersion: c.endpoint.GetMaxVersion()}
		for diskVersions := (DiskVersions{}); ; {
			select {
			case <-c.ctx.Done():
				return
			case node.NodeID = <-allocatedIDs:
			case <-ticker.C:
			}
			// Failures are retried at the next tick, and serving does not depend on either call.
			if node.NodeID != 0 || c.settings.IsActive(clusterconfig.EarlyAnnouncementVersion) {
				reply, _ := callAnyNode(c.ctx, c, AnnounceProcedure, Announcement{Node: node, DiskVersions: diskVersions, Settings: c.settings.GetSettings()})
				maps.Copy(diskVersions, reply.DiskVersions)
				c.adoptSettings(reply.Settings)
			} else {
				state, _ := callAnyNode(c.ctx, c, GetStateProcedure, None{})
				c.adoptSettings(state.Settings)
			}
		}
	}()
}

// allocateNodeID sends one ID to allocatedIDs, unless the client is closed first.
func (c *Client) allocateNodeID(allocatedIDs chan<- kv.NodeID) {
	for {
		if state, err := callAnyNode(c.ctx, c, AllocateNodeIDProcedure, None{}); err == nil {
			allocatedIDs <- state.NodeID
			return
		}
		select {
		case <-c.ctx.Done():
			return
		case <-time.After(AnnounceInterval):
		}
	}
}

// SplitRange makes clusterKey the start of a range. For a key inside a database, it first isolates that database.
func (c *Client) SplitRange(ctx context.Context, clusterKey []byte) error {
	if !keys.DatabasesSpan.Contains(clusterKey) {
		return fmt.Errorf("split key %x is outside the databases' keys", clusterKey)
	}
	_, err := SplitProcedure.CallRange(ctx, c.router, clusterKey, None{})
	return err
}

// IsolateDatabase returns once the named database, which need not exist, has ranges of its own. They are merged again
// after they have been cool for the merge delay.
func (c *Client) IsolateDatabase(ctx context.Context, name string) error {
	span := c.makeDatabaseSpan(name)
	if err := c.SplitRange(ctx, span.Start); err != nil {
		return err
	}
	return c.SplitRange(ctx, span.End)
}

// TransferLeadership moves the leadership of the range that holds clusterKey to one of its voters.
func (c *Client) TransferLeadership(ctx context.Context, clusterKey []byte, nodeID kv.NodeID) error {
	_, err := TransferProcedure.CallRange(ctx, c.router, clusterKey, nodeID)
	return err
}

func (c *Client) makeDatabaseSpan(name string) keys.Span {
	return keys.MakePrefixSpan(keys.MakeDatabasePrefix(c.identity.HashKey, name))
}
