package ledger

// Ledger 42's closures and elements name no life, and a new life of that release forgot how often the time had been set.
// So a later life's can have the lower version. But each holder has the pieces in the order in which they were made.

import (
	"accord.example/boreal/internal/rules/ledger/missiontime"
	"accord.example/boreal/internal/world/msg"
)

// A HoldersOrder is given all of one holder's pieces, in turn. The zero value has had none.
type HoldersOrder struct{ settings map[settingName]*versions }

type settingName struct {
	elements bool
	kind     msg.Closures_Kind
	subject  int32
}

// versions are those of one setting.
type versions struct {
	latest uint64
	mended map[uint64]uint64 // by the version in the piece, which may be sent again at any time
}

// Mend gives each setting in a piece of ledger 42's the era that its life had lost. It reports whether it has changed any.
func (h *HoldersOrder) Mend(piece *Records) (changed bool) {
	if piece.Revision != 0 {
		return false
	}
	for _, list := range piece.Closures {
		changed = h.mend(settingName{kind: list.Kind, subject: list.Subject}, &list.Version) || changed
	}
	for _, o := range piece.Orbits {
		changed = h.mend(settingName{elements: true, subject: o.Satellite}, &o.Version) || changed
	}
	return changed
}

func (h *HoldersOrder) mend(name settingName, version *uint64) (changed bool) {
	if h.settings == nil {
		h.settings = map[settingName]*versions{}
	}
	if h.settings[name] == nil {
		h.settings[name] = &versions{mended: map[uint64]uint64{}}
	}
	v, read := h.settings[name], *version
	if _, seen := v.mended[read]; !seen {
		v.mended[read] = missiontime.InEraOf(v.latest, read)
	}
	*version = v.mended[read]
	v.latest = max(v.latest, *version)
	return *version != read
}
