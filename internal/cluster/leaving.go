package cluster

import "slices"

// Decommission starts to empty a member of the unpublished map m. For one that is down at this moment it is also the
// operator's word that it is gone for good.
func (m *Map) Decommission(id ID) {
	if !slices.Contains(m.Leaving, id) {
		m.Leaving = append(slices.Clone(m.Leaving), id)
	}
	mb := m.Members[id]
	mb.WrittenOff = mb.State == Down
	if !mb.WrittenOff {
		mb.State = Leaving
	}
	m.Members[id] = mb
}
