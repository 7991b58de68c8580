package web

import (
	"cmp"
	"errors"

	"github.com/go-json-experiment/json"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/rules/campaign"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/area"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

const leastSceneKm, mostSceneKm = 1, 200

// checkCampaign refuses what is wrong with a campaign whenever it is sent, and cuts its area into scenes.
// It also returns the template of the scenes' orders.
func checkCampaign(c *charter.Charter, in client.CampaignRequest) (*campaign.Start, *ledger.Request, error) {
	template, wrong := checkRequest(c, &client.Request{
		ID: in.ID, Satellite: in.Satellite, Target: new(client.Point), NotBefore: in.NotBefore, NotAfter: in.NotAfter, Acknowledge: client.InTurn, Priority: in.Priority,
		DurationS: cmp.Or(in.DurationS, client.DefaultDurationS), EnergyJ: in.EnergyJ, StorageMB: in.StorageMB, Note: in.Note, Label: in.Label, Image: in.Image,
		MaxBorrowedS: in.MaxBorrowedS,
	})
	if wrong != nil {
		return nil, nil, wrong
	}
	sceneKm := cmp.Or(in.SceneKm, client.DefaultSceneKm)
	if !(leastSceneKm <= sceneKm && sceneKm <= mostSceneKm) {
		return nil, nil, invalid.about("scene_km", "give %d to %d", leastSceneKm, mostSceneKm)
	}
	cut, err := cutArea(in.Geometry, sceneKm)
	if errors.Is(err, area.ErrTooLarge) {
		return nil, nil, tooLarge.about("geometry", "%v", err)
	} else if err != nil {
		return nil, nil, invalid.about("geometry", "%v", err)
	}
	return &campaign.Start{
		Id: in.ID, Area: cut, NotBefore: template.NotBefore, NotAfter: template.NotAfter, EveryS: in.EveryS,
		DurationS: template.DurationS, Template: msg.Encode(template),
	}, template, nil
}

func cutArea(geometry client.Geometry, sceneKm float64) (*campaign.Area, error) {
	shape, err := area.Read(geometry.Type, geometry.Coordinates)
	if err != nil {
		return nil, err
	}
	centres, err := shape.Scenes(sceneKm, campaign.MaxScenes)
	if err != nil {
		return nil, err
	}
	cut := &campaign.Area{Km2: shape.Km2(), SceneKm: sceneKm}
	for _, centre := range centres {
		cut.Centres = append(cut.Centres, centre[:]...)
	}
	cut.Geometry, err = json.Marshal(geometry, json.Deterministic(true))
	return cut, err
}
