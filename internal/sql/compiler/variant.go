package compiler

import (
	"hash/maphash"

	"github.com/baltra/baltradb/internal/sql/cache"
	"github.com/baltra/baltradb/internal/sql/exec"
)

const variantCacheSize = 64 << 20

// cachedVariant is shared by all tenants, as the statements are. A measurement is a rounded count, and no value of a tenant.
type cachedVariant struct {
	key       exec.VariantKey
	statement *exec.Statement
}

// GetVariant implements exec.VariantCache.
func (c *Compiler) GetVariant(key exec.VariantKey) *exec.Statement {
	if cached, _ := c.caches.variants.Get(maphash.Comparable(cache.Seed, key)); cached != nil && cached.key == key {
		return cached.statement
	}
	return nil
}

// PutVariant implements exec.VariantCache.
func (c *Compiler) PutVariant(key exec.VariantKey, variant *exec.Statement) {
	c.caches.variants.Set(&c.quotas.variant, maphash.Comparable(cache.Seed, key), &cachedVariant{key, variant}, variant.GetMemorySize(), c.getDependencies())
}
