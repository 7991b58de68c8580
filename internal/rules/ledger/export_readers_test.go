package ledger

var SaveWire = saveWire
