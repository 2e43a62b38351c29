package client

import (
	"crypto/tls"

	"github.com/jackc/pgx/v5/pgconn"
)

// MakeConfig returns the settings of a connection to the named database through the first query node.
func (c *Cluster) MakeConfig(name string) *pgconn.Config { return c.MakeNodeConfig(0, name) }

// MakeNodeConfig returns the settings of a connection to the named database through the query node at nodeIndex.
func (c *Cluster) MakeNodeConfig(nodeIndex int, name string) *pgconn.Config {
	config := c.configs[nodeIndex].Copy()
	config.Database, config.User, config.Password = name, name, c.Admin.DerivePassword(name)
	return config
}

// MakeConfig returns the settings of a connection to the named database.
func (p *PostgreSQL) MakeConfig(name string) *pgconn.Config {
	config := p.config.Copy()
	config.Database = name
	return config
}

// SetTLSConfig makes later connections use TLS.
func (p *PostgreSQL) SetTLSConfig(tlsConfig *tls.Config) {
	p.config.TLSConfig = tlsConfig.Clone()
	p.config.TLSConfig.ServerName = p.config.Host
}
