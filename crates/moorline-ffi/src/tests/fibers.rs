//! A fiber whose stack is a local array, as in makecontext(3).

use super::*;
use corosensei::stack::{Stack, StackPointer};

const PAINT: u128 = 0x5aa5_5aa5_5aa5_5aa5_5aa5;

struct Local<'a>(&'a mut [u128]);

// It has no guard page, but is far larger than any call needs.
unsafe impl Stack for Local<'_> {
    fn base(&self) -> StackPointer {
        StackPointer::new(self.0.as_ptr_range().end.expose_provenance()).unwrap()
    }

    fn limit(&self) -> StackPointer {
        StackPointer::new(self.0.as_ptr().expose_provenance()).unwrap()
    }
}

#[test]
fn calls_take_under_32_kib_of_a_fiber_that_lies_within_its_threads_stack() {
    let scene = Scene::new();
    for host_thread in [0, 1] {
        let mut array = [PAINT; 16 << 10];
        corosensei::on_stack(Local(std::hint::black_box(&mut array)), || {
            let client = new_client(&Config { host_thread, ..scene.config() });
            scene.dial(client, c"localhost");
            wait_for(client, EventKind::Connected);
            let (mut session, mut room) = (0, 0);
            let address = CString::new(scene.listener.local_addr().to_string()).unwrap();
            unsafe {
                crate::session::moorline_session_new(
                    client,
                    address.as_ptr(),
                    c"localhost".as_ptr(),
                    null(),
                    &mut session,
                );
                assert_eq!(crate::room::moorline_room_join(session, 7, null(), &mut room), Status::Ok);
            }
            wait_for(client, EventKind::TokenWanted);
            assert_eq!(moorline_client_free(client), Status::Ok);
        });
        let used = size_of::<u128>() * std::hint::black_box(&array).iter().skip_while(|&&word| word == PAINT).count();
        assert!((1..32 << 10).contains(&used), "{used} bytes");
    }
}
