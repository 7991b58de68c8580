package lint

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/descriptorpb"

	_ "accord.example/boreal/internal/platform/replica/replicapb"
	_ "accord.example/boreal/internal/rules/ledger"
	_ "accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/release"
)

// messagesOf reads those of the release with some version of the ledger. "Making a release" in docs/upgrades.md has the command that saves them.
func messagesOf(t *testing.T, version int) *descriptorpb.FileDescriptorSet {
	set := new(descriptorpb.FileDescriptorSet)
	data, err := os.ReadFile(fmt.Sprintf("testdata/ledger-%d.binpb", version))
	if err == nil {
		err = proto.Unmarshal(data, set)
	}
	if err != nil {
		t.Fatal(err)
	}
	return set
}

// stored are the messages that disks hold as bytes inside others. A signature covers its message's name too.
var stored = []protoreflect.FullName{"boreal.Deed", "boreal.Vote", "boreal.Head", "boreal.Notice", "boreal.Claims", "boreal.Segment", "boreal.wire.Booking"}

// breaks lists the ways in which this program would misread what an older one stored or, if the two are to work together, sends.
func breaks(t *testing.T, older *descriptorpb.FileDescriptorSet, together bool) (found []string) {
	files, err := protodesc.NewFiles(older)
	if err != nil {
		t.Fatal(err)
	}
	var check func(protoreflect.Descriptor)
	checkAll := func(messages protoreflect.MessageDescriptors, enums protoreflect.EnumDescriptors) {
		for i := range messages.Len() {
			check(messages.Get(i))
		}
		for i := range enums.Len() {
			check(enums.Get(i))
		}
	}
	check = func(was protoreflect.Descriptor) {
		pkg, kept := was.ParentFile().Package(), slices.Contains(stored, was.FullName())
		switch is, _ := protoregistry.GlobalFiles.FindDescriptorByName(was.FullName()); {
		case is == nil && (kept || together && pkg != "boreal.ledger"):
			found = append(found, fmt.Sprint(was.FullName(), " is gone"))
		case is != nil && (kept || together || pkg != "boreal.wire"):
			found = append(found, changes(was, is)...)
		}
		if message, ok := was.(protoreflect.MessageDescriptor); ok {
			checkAll(message.Messages(), message.Enums())
		}
	}
	for file := range files.RangeFiles {
		checkAll(file.Messages(), file.Enums())
		for i := range file.Services().Len() {
			for j, methods := 0, file.Services().Get(i).Methods(); j < methods.Len(); j++ {
				check(methods.Get(j))
			}
		}
	}
	return found
}

func changes(was, is protoreflect.Descriptor) (found []string) {
	switch was := was.(type) {
	case protoreflect.MessageDescriptor:
		is := is.(protoreflect.MessageDescriptor)
		for i := range was.Fields().Len() {
			old := was.Fields().Get(i)
			field, namesake := is.Fields().ByNumber(old.Number()), is.Fields().ByName(old.Name())
			switch {
			case field == nil && !is.ReservedRanges().Has(old.Number()):
				found = append(found, fmt.Sprint(old.FullName(), " is gone, and its number is not reserved"))
			case field != nil && encoding(field) != encoding(old):
				found = append(found, fmt.Sprintf("%s was %s, and is %s", old.FullName(), encoding(old), encoding(field)))
			case field != nil && namesake != nil && namesake != field:
				found = append(found, fmt.Sprint(old.FullName(), " has another number"))
			}
		}
	case protoreflect.EnumDescriptor:
		is := is.(protoreflect.EnumDescriptor)
		for i := range was.Values().Len() {
			old := was.Values().Get(i)
			if value := is.Values().ByNumber(old.Number()); !is.ReservedRanges().Has(old.Number()) && (value == nil || value.Name() != old.Name()) {
				found = append(found, fmt.Sprint(old.FullName(), " has lost its number, which is not reserved"))
			}
		}
	case protoreflect.MethodDescriptor:
		if signature(was) != signature(is.(protoreflect.MethodDescriptor)) {
			found = append(found, fmt.Sprint(was.FullName(), " takes or gives something else"))
		}
	}
	return found
}

func encoding(f protoreflect.FieldDescriptor) string {
	return strings.TrimSpace(fmt.Sprint(f.Cardinality(), " ", f.Kind(), " ", protodesc.ToFieldDescriptorProto(f).GetTypeName()))
}

func signature(m protoreflect.MethodDescriptor) string {
	return fmt.Sprintln(m.IsStreamingClient(), m.Input().FullName(), m.IsStreamingServer(), m.Output().FullName())
}

func TestMessagesStillMeanWhatEachReleaseMeant(t *testing.T) {
	for version := release.OldestLedger; version <= release.Ledger; version++ {
		for _, broken := range breaks(t, messagesOf(t, version), version == release.Ledger || version == release.Ledger-1 && release.OldestWire < release.Wire) {
			t.Errorf("since ledger %d, %s", version, broken)
		}
	}
}

func TestBreakingChangesOfMessagesAreFound(t *testing.T) {
	for want, differ := range map[string]func(*descriptorpb.DescriptorProto){
		"is not reserved": func(m *descriptorpb.DescriptorProto) { m.Field[0].Number = new(int32(9999)) },
		"was optional bytes": func(m *descriptorpb.DescriptorProto) {
			m.Field[0].Type = descriptorpb.FieldDescriptorProto_TYPE_BYTES.Enum()
		},
		"has another number": func(m *descriptorpb.DescriptorProto) {
			m.Field[0].Name, m.Field[1].Name = m.Field[1].Name, m.Field[0].Name
		},
	} {
		older := messagesOf(t, release.OldestLedger)
		for _, file := range older.File {
			for _, message := range file.MessageType {
				if message.GetName() == "Span" {
					differ(message)
				}
			}
		}
		if found := breaks(t, older, false); !strings.Contains(fmt.Sprint(found), want) {
			t.Errorf("found %q, want %q", found, want)
		}
	}
}
