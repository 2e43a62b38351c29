package steering

import (
	"math"
	"time"
)

// maxCountedKeyCount bounds a decayingCounts. Further keys are not counted until the next decay.
const maxCountedKeyCount = 1 << 14

// decayingCounts holds sums that decay exponentially.
type decayingCounts[K comparable] map[K]float64

func (c decayingCounts[K]) addAmount(key K, amount float64) float64 {
	count, exists := c[key]
	if exists || len(c) < maxCountedKeyCount {
		c[key] = count + amount
	}
	return count + amount
}

// decayCounts forgets the keys that fall below minCount.
func (c decayingCounts[K]) decayCounts(interval, timeConstant time.Duration, minCount float64) {
	factor := math.Exp(-float64(interval) / float64(timeConstant))
	for key, count := range c {
		if count*factor < minCount {
			delete(c, key)
		} else {
			c[key] = count * factor
		}
	}
}
