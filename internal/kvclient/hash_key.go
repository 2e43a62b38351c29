package kvclient

// GetHashKey returns Config.HashKey.
func (c *Client) GetHashKey() []byte { return c.config.HashKey }
