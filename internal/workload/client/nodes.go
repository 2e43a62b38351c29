package client

// GetNodeCount returns the number of query nodes that ConnectToNode can choose from.
func (c *Cluster) GetNodeCount() int { return len(c.configs) }
