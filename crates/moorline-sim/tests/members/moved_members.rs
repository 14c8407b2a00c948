//! What a member finds at its next gateway.

use crate::stage::Stage;
use moorline_core::Metric;
use moorline_sim::world::{MS, SECOND};

#[test]
fn a_member_that_moves_after_it_has_finished_gets_its_rest_and_its_fin_and_nothing_of_a_local_group() {
    for is_dropped in [false, true] {
        let mut stage = Stage::new();
        let player = stage.member(1);
        stage.group(2).publish(b"last").unwrap();
        stage.run(100 * MS);
        stage.pause_home(true);
        player.finish();
        player.cue(|turn, _| turn.move_to_gateway(2));
        stage.run(300 * MS);
        assert_eq!(stage.count(Metric::ClusterMovesAdopted), 1);
        stage.endpoint(2).group(stage.room).publish(b"local").unwrap();
        player.ends().member.take_if(|_| is_dropped);
        stage.run(50 * MS);
        stage.pause_home(false);
        stage.run(SECOND);
        assert_eq!((&*player.heard(), player.ending()), ("last", Some(Ok(()))));
    }
}
