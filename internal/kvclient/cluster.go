package kvclient

import (
	"bytes"
	"cmp"
	"context"
	"errors"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/clusterconfig"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

func (c *Client) makePrefix(name string) []byte {
	return keys.MakeDatabasePrefix(c.config.HashKey, name)
}

// canSendToken reports whether the cluster version has a message.LifecycleFence in requests of requestType.
func (c *Client) canSendToken(requestType message.Type) bool {
	return requestType != message.TypeCreateSnapshot && requestType != message.TypeBeginLoad || c.config.Settings.IsActive(clusterconfig.LateRequestVersion)
}

// sendLifecycle sends a request that concerns a database's header.
func (c *Client) sendLifecycle(ctx context.Context, prefix []byte, request *message.Request) (*message.Response, error) {
	response := new(message.Response)
	fenced, isFenced := request.Body.(message.FencedBody)
	if isFenced && c.canSendToken(request.GetType()) {
		fenced.GetLifecycleFence().Token = message.UnknownLifecycleToken
	}
	for {
		request.CommitID = c.newCommitID(request.Incarnation)
		err := c.send(ctx, prefix, request, response)
		switch {
		case hasStatus(err, message.StatusNotFound):
			return nil, kv.ErrDatabaseNotFound
		case hasStatus(err, message.StatusExists):
			return nil, kv.ErrDatabaseExists
		case hasStatus(err, message.StatusFenced) && isFenced:
			fenced.GetLifecycleFence().Token = response.Token
		case hasStatus(err, message.StatusBlocked):
			// Only the catalog of the header in the response can hold an intent.
			owner := c.newDatabase(prefix, response.Details.Databases[0].Header.Incarnation)
			// A login is free until it has authenticated.
			owner.operatorFlag = message.FlagOperator
			if err := owner.clearIntent(ctx, request, response); err != nil {
				return nil, err
			}
		case !hasStatus(err, message.StatusRetry) && !hasStatus(err, message.StatusAborted) && !hasStatus(err, message.StatusTooOld):
			return response, err
		}
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
	}
}

// CreateDatabase implements kv.Cluster.
func (c *Client) CreateDatabase(ctx context.Context, name string, verifier []byte, budget admission.Budget) (kv.Header, error) {
	return c.CreateDatabaseFrom(ctx, name, kv.Header{Verifier: verifier, Budget: budget}, nil)
}

// UpdateDatabase implements kv.Cluster.
func (c *Client) UpdateDatabase(ctx context.Context, name string, update kv.DatabaseUpdate) (kv.Header, error) {
	getOrUnchanged := func(value *int64) int64 {
		if value == nil {
			return -1
		}
		return *value
	}
	body := &message.Update{Header: kv.Header{
		Verifier: update.Verifier,
		Budget: admission.Budget{
			RUPerSecond: getOrUnchanged(update.RUPerSecond), BurstRU: getOrUnchanged(update.BurstRU),
			MaxStorageSize: getOrUnchanged(update.MaxStorageSize),
			MaxRUPerSecond: getOrUnchanged(update.MaxRUPerSecond), AutoscaleRUPerDay: getOrUnchanged(update.AutoscaleRUPerDay),
		},
	}}
	body.SetsOperatorVerifier = assignIfSet(&body.Header.OperatorVerifier, update.OperatorVerifier)
	body.SetsReadOnlyVerifier = assignIfSet(&body.Header.ReadOnlyVerifier, update.ReadOnlyVerifier)
	body.SetsSuspension = assignIfSet(&body.Header.IsSuspended, update.IsSuspended)
	body.SetsDeleteProtection = assignIfSet(&body.Header.IsDeleteProtected, update.IsDeleteProtected)
	if _, err := c.changeDatabase(ctx, name, &message.Request{Body: body}); err != nil {
		return kv.Header{}, err
	}
	info, err := c.GetDatabase(ctx, name)
	return info.Header, err
}

func assignIfSet[T any](field, value *T) bool {
	if value != nil {
		*field = *value
	}
	return value != nil
}

// DeleteDatabase implements kv.Cluster.
func (c *Client) DeleteDatabase(ctx context.Context, name string) error {
	for {
		_, err := c.changeDatabase(ctx, name, &message.Request{Body: &message.Delete{}})
		if hasStatus(err, message.StatusDeleteProtected) {
			return kv.ErrDeleteProtected
		} else if !errors.Is(err, kv.ErrDatabaseNotFound) {
			return err
		}
		// A restore of the fleet may be about to create it.
		_, err = c.sendLifecycle(ctx, c.makePrefix(name), &message.Request{Body: &message.Delete{IsAbsent: true}})
		if !errors.Is(err, kv.ErrDatabaseExists) {
			return cmp.Or(err, kv.ErrDatabaseNotFound)
		}
	}
}

// changeDatabase pins request to the current incarnation, so that a delayed delivery cannot affect a later one.
func (c *Client) changeDatabase(ctx context.Context, name string, request *message.Request) (*message.Response, error) {
	for {
		response, err := c.sendLifecycle(ctx, c.makePrefix(name), &message.Request{Body: &message.Open{}})
		if err != nil {
			return nil, err
		}
		request.Incarnation = response.Details.Databases[0].Header.Incarnation
		if response, err = c.sendLifecycle(ctx, c.makePrefix(name), request); !hasStatus(err, message.StatusReplaced) {
			return response, err
		}
	}
}

// GetDatabase implements kv.Cluster.
func (c *Client) GetDatabase(ctx context.Context, name string) (kv.DatabaseInfo, error) {
	response, err := c.sendLifecycle(ctx, c.makePrefix(name), &message.Request{Body: &message.GetUsage{}})
	if err != nil {
		return kv.DatabaseInfo{}, err
	}
	info := response.Details.Databases[0]
	info.Name = name
	return info, nil
}

// ListDatabases implements kv.Cluster.
func (c *Client) ListDatabases(ctx context.Context, after string, limit int) (databases []kv.DatabaseInfo, err error) {
	start := keys.DatabasesSpan.Start
	if after != "" {
		start = keys.MakePrefixEnd(c.makePrefix(after))
	}
	for len(databases) < limit && bytes.Compare(start, keys.DatabasesSpan.End) < 0 {
		var response message.Response
		if err := c.send(ctx, start, &message.Request{Body: &message.List{Limit: limit - len(databases)}}, &response); err != nil {
			return nil, err
		}
		databases, start = append(databases, response.Details.Databases...), response.Details.Span.Start
	}
	return databases, nil
}

// OpenDatabase implements kv.Cluster.
func (c *Client) OpenDatabase(ctx context.Context, name string, cachedSchemaVersion kv.Version) (kv.Database, kv.Header, kv.Catalog, error) {
	opened, isCached := c.databases.GetIfPresent(name)
	var prefix []byte
	if isCached {
		prefix = opened.prefix
	} else {
		prefix = c.makePrefix(name)
	}
	response, err := c.sendLifecycle(ctx, prefix, &message.Request{Body: &message.Open{LoadsCatalog: true, CachedSchemaVersion: cachedSchemaVersion}})
	if err != nil {
		return nil, kv.Header{}, kv.Catalog{}, err
	}
	header := response.Details.Databases[0].Header
	if !isCached || opened.incarnation != header.Incarnation {
		opened = c.newDatabase(prefix, header.Incarnation)
		if c.config.OpenCache != nil {
			opened.cache = c.config.OpenCache(CacheSource{opened})
		}
		c.databases.Set(name, opened)
	}
	opened.ObserveVersion(response.Version)
	opened.budget.observeStorage(response)
	return opened, header, getCatalog(response), nil
}

func getCatalog(response *message.Response) kv.Catalog {
	catalog := kv.Catalog{Version: response.Details.Databases[0].Header.SchemaVersion, IsOmitted: len(response.Results) == 0}
	if !catalog.IsOmitted {
		catalog.Pairs = response.Results[0].Pairs
	}
	return catalog
}

// OpenSystemDatabase implements kv.Cluster.
func (c *Client) OpenSystemDatabase() kv.Database { return c.newDatabase(keys.SystemPrefix, 1) }
