package control

import "context"

// FetchIdentity waits until a node at config.JoinAddresses belongs to a cluster, and returns that cluster's identity.
func FetchIdentity(ctx context.Context, config Config) (Identity, error) {
	client, err := Connect(ctx, config)
	if err != nil {
		return Identity{}, err
	}
	defer client.Close()
	return client.GetIdentity(), nil
}
