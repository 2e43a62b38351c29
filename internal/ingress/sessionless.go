package ingress

import "container/list"

// A connection is rare if the sum of its attributes' shares in its set is more than 1/rareShareDivisor below the mean. This margin
// bounds the fraction of rare connections, and so the amortized cost of an eviction.
const rareShareDivisor = 32

// ticketSet holds connections without a session. The attributes of a member must not change.
type ticketSet struct {
	// order holds *Ticket, with the next candidate for eviction first.
	order  list.List
	counts [attributeCount][counterCount]int32
	// totalMatchCount is the sum of countMatches over all members.
	totalMatchCount int
}

// countMatches returns the number of members that have a value of ticket, summed over the attributes.
func (s *ticketSet) countMatches(ticket *Ticket) (matchCount int) {
	for index, value := range ticket.values {
		matchCount += int(s.counts[index][value])
	}
	return matchCount
}

func (s *ticketSet) addToCounts(ticket *Ticket, delta int) {
	s.totalMatchCount += 2*delta*s.countMatches(ticket) + attributeCount // (count+delta)² - count², for a delta of ±1.
	for index, value := range ticket.values {
		s.counts[index][value] += int32(delta)
	}
}

func (s *ticketSet) addTicket(ticket *Ticket) {
	ticket.owner, ticket.element = s, s.order.PushBack(ticket)
	s.addToCounts(ticket, 1)
}

func (s *ticketSet) removeTicket(ticket *Ticket) {
	s.order.Remove(ticket.element)
	ticket.owner, ticket.element = nil, nil
	s.addToCounts(ticket, -1)
}

// evictTicket removes the first member that is not rare. The rare ones before it move to the end, so that a storm of short-lived
// connections does not close the slower ones of its neighbors.
func (s *ticketSet) evictTicket() *Ticket {
	minMatchCount := s.totalMatchCount/s.order.Len() - s.order.Len()/rareShareDivisor
	for {
		candidate := s.order.Front().Value.(*Ticket)
		if s.countMatches(candidate) >= minMatchCount {
			s.removeTicket(candidate)
			return candidate
		}
		s.order.MoveToBack(candidate.element)
	}
}
