package textsearch

import (
	"cmp"
	"math"
	"slices"
)

// Weights holds the value of each Weight.
type Weights [len(weightLetters)]float32

// DefaultWeights are the values that the ranking functions use unless they are given others.
var DefaultWeights = Weights{0.1, 0.2, 0.4, 1}

// Ranking holds the arguments of a ranking function. The arithmetic has PostgreSQL's precision at each step, so that
// the results are identical.
type Ranking struct {
	Meter         Meter
	Weights       Weights
	Vector        Vector
	Query         *Query
	Normalization int
}

func (r Ranking) countOccurrences() (count int) {
	for _, entry := range r.Vector {
		count += max(1, len(entry.Occurrences))
	}
	return count
}

// normalize divides rank by one measure of the document for each bit of Normalization. round gives the rank's precision.
func (r Ranking) normalize(rank float64, round func(float64) float64, logLength, coverDistance float64) float32 {
	const byRankPlusOne = 32
	lexemeCount := float64(len(r.Vector))
	for bit, divisor := range []float64{logLength, float64(r.countOccurrences()), coverDistance, lexemeCount, math.Log(lexemeCount+1) / math.Ln2} {
		if r.Normalization>>bit&1 != 0 {
			rank = round(rank / divisor)
		}
	}
	if r.Normalization&byRankPlusOne != 0 {
		rank /= round(rank + 1)
	}
	return float32(rank)
}

// RankByFrequency is ts_rank.
func (r Ranking) RankByFrequency() (rank float32, err error) {
	if len(r.Vector) == 0 || r.Query == nil {
		return 0, nil
	}
	operands := r.Query.listOperands()
	if err := sortOperands(r.Meter, operands); err != nil {
		return 0, err
	}
	operands = slices.CompactFunc(operands, func(a, b *Query) bool { return a.lexeme == b.lexeme })
	if len(operands) > 1 && (r.Query.operator == And || r.Query.operator == FollowedBy) {
		rank, err = r.rankProximity(operands)
	} else {
		rank, err = r.rankOccurrences(operands)
	}
	round := func(value float64) float64 { return float64(float32(value)) }
	return r.normalize(float64(rank), round, math.Log(float64(r.countOccurrences()+1))/math.Ln2, 1), err
}

// strippedOccurrences stands for the occurrences of a lexeme that has none.
var strippedOccurrences = []Occurrence{maxPosition}

func getOccurrences(entry Entry) []Occurrence {
	if len(entry.Occurrences) == 0 {
		return strippedOccurrences
	}
	return entry.Occurrences
}

// rankOccurrences gives the nth occurrence of a lexeme 1/n² of its weight, and the heaviest one its full weight.
func (r Ranking) rankOccurrences(operands []*Query) (rank float32, err error) {
	const seriesLimit = 1.64493406685 // The sum of 1/n².
	for _, operand := range operands {
		for _, entry := range r.Vector.findEntries(operand) {
			sum, heaviest, heaviestDivisor := float32(0), float32(-1), float32(1)
			for i, occurrence := range getOccurrences(entry) {
				weight, divisor := r.Weights[occurrence.GetWeight()], float32((i+1)*(i+1))
				sum += weight / divisor
				if weight > heaviest {
					heaviest, heaviestDivisor = weight, divisor
				}
			}
			rank = float32(float64(rank) + float64(heaviest+sum-heaviest/heaviestDivisor)/seriesLimit)
			if err := r.Meter.Step(1 + len(entry.Occurrences)/8); err != nil {
				return 0, err
			}
		}
	}
	return rank / float32(len(operands)), nil
}

// rankProximity combines, like independent probabilities, a score for each pair of occurrences of two operands.
func (r Ranking) rankProximity(operands []*Query) (float32, error) {
	const noPairRank = 1e-20
	rank, earlier := float32(-1), []Entry(nil)
	for _, operand := range operands {
		entries := r.Vector.findEntries(operand)
		for _, entry := range entries {
			for _, other := range earlier {
				rank = r.addPairs(rank, entry, other)
				if err := r.Meter.Step(1 + len(entry.Occurrences)*len(other.Occurrences)); err != nil {
					return 0, err
				}
			}
		}
		earlier = append(earlier, entries[max(0, len(entries)-1):]...)
	}
	if rank < 0 {
		return noPairRank, nil
	}
	return rank, nil
}

func (r Ranking) addPairs(rank float32, first, second Entry) float32 {
	const maxScoredDistance = 100
	for _, x := range getOccurrences(first) {
		for _, y := range getOccurrences(second) {
			distance := max(x.GetPosition()-y.GetPosition(), y.GetPosition()-x.GetPosition())
			if distance == 0 && len(first.Occurrences) > 0 && len(second.Occurrences) > 0 {
				continue
			}
			closeness := float32(1e-30)
			if distance > 0 && distance <= maxScoredDistance {
				closeness = float32(1 / (1.005 + float64(0.05*math.Exp(float64(distance)/1.5-2))))
			}
			score := float32(math.Sqrt(float64(r.Weights[x.GetWeight()] * r.Weights[y.GetWeight()] * closeness)))
			if rank >= 0 {
				score = float32(1 - float64((1-float64(rank))*(1-float64(score))))
			}
			rank = score
		}
	}
	return rank
}

// hit is an occurrence of a lexeme that operands of the query accept.
type hit struct {
	Occurrence
	lexeme string
}

func (r Ranking) listHits() (hits []hit, err error) {
	isListed := map[hit]bool{}
	for _, operand := range r.Query.listOperands() {
		for _, entry := range r.Vector.findEntries(operand) {
			for _, occurrence := range entry.Occurrences {
				if found := (hit{occurrence, entry.Lexeme}); operand.acceptsWeight(occurrence.GetWeight()) && !isListed[found] {
					hits, isListed[found] = append(hits, found), true
				}
			}
			if err := r.Meter.Step(1 + len(entry.Occurrences)); err != nil {
				return nil, err
			}
		}
	}
	slices.SortFunc(hits, func(a, b hit) int {
		return cmp.Or(a.GetPosition()-b.GetPosition(), cmp.Compare(a.GetWeight(), b.GetWeight()), cmp.Compare(a.lexeme, b.lexeme))
	})
	return hits, nil
}

// matchesHits reports whether query matches a document that has only hits.
func (m *matcher) matchesHits(query *Query, hits []hit) bool {
	m.locate = func(operand *Query) (set positionSet) {
		m.step(len(hits) / 8)
		for _, candidate := range hits {
			if operand.matchesLexeme(candidate.lexeme) && operand.acceptsWeight(candidate.GetWeight()) {
				set.positions = append(set.positions, candidate.GetPosition())
			}
		}
		set.positions = slices.Compact(set.positions)
		return set
	}
	return m.matches(query)
}

// findCover returns the bounds of the first run of hits that matches and has no shorter matching suffix. end is 0 if
// there is none.
func (m *matcher) findCover(query *Query, hits []hit) (start, end int) {
	for end = 1; end <= len(hits) && m.err == nil; end++ {
		if m.matchesHits(query, hits[:end]) {
			for start = end - 1; start > 0 && !m.matchesHits(query, hits[start:end]); {
				start--
			}
			return start, end
		}
	}
	return 0, 0
}

// RankByCoverDensity is ts_rank_cd.
func (r Ranking) RankByCoverDensity() (float32, error) {
	hits, err := r.listHits()
	if len(hits) == 0 {
		return 0, err
	}
	m := matcher{meter: r.Meter}
	var rank, previousCenter, inverseDistanceSum, coverCount float64
	for start, end := m.findCover(r.Query, hits); end > 0; start, end = m.findCover(r.Query, hits) {
		inverseWeightSum := 0.0
		for _, covered := range hits[start:end] {
			inverseWeightSum += 1 / float64(r.Weights[covered.GetWeight()])
		}
		first, last := hits[start].GetPosition(), hits[end-1].GetPosition()
		otherWordCount := last - first - (end - 1 - start)
		if otherWordCount < 0 {
			otherWordCount = (end - 1 - start) / 2
		}
		rank += float64(end-start) / inverseWeightSum / float64(1+otherWordCount)
		center := float64(first+last) / 2
		if coverCount > 0 && center > previousCenter {
			inverseDistanceSum += 1 / (center - previousCenter)
		}
		previousCenter, coverCount, hits = center, coverCount+1, hits[start+1:]
	}
	coverDistance := 1.0
	if inverseDistanceSum > 0 {
		coverDistance = coverCount / inverseDistanceSum
	}
	return r.normalize(rank, func(value float64) float64 { return value }, math.Log(float64(r.countOccurrences()+1)), coverDistance), m.err
}
