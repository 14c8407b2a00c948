//! Requests, which a session repeats until they are answered.

use crate::edge;
use crate::events::{Event, EventKind};
use crate::registry::{Object, Request, Session, call};
use crate::room::MESSAGE_MAX;
use crate::status::{Status, WOULD_BLOCK};
use futures_util::FutureExt;
use moorline::Bytes;
use moorline_rooms::{End, RequestError};
use std::task::{Context, Poll, Waker};

pub struct RequestEntry {
    session: Session,
    request: moorline_rooms::Request,
    waker: Waker,
    /// What its event said.
    told: Option<Result<Bytes, RequestError>>,
}

impl RequestEntry {
    pub fn next_event(&mut self, handle: Request) -> Option<Event> {
        let Poll::Ready(outcome) = self.request.poll_unpin(&mut Context::from_waker(&self.waker)) else { return None };
        self.tell(handle, outcome)
    }

    /// A request may hear of its session's end a moment late, and no event may come after the session's.
    pub fn last_event(&mut self, handle: Request, end: &End) -> Option<Event> {
        self.tell(handle, self.request.try_answer().unwrap_or_else(|| Err(end.clone().into())))
    }

    fn tell(&mut self, handle: Request, outcome: Result<Bytes, RequestError>) -> Option<Event> {
        let event = Event { request: handle, ..EventKind::Answered.of(self.session) };
        self.told.is_none().then(|| match self.told.insert(outcome) {
            Ok(answer) => Event { value: answer.len() as u64, ..event },
            Err(error) => event.failing(error.clone().into()),
        })
    }
}

/// Sends a request of up to 64 KiB, and again on each new connection until it is answered, so THE SERVER MAY RUN IT MORE
/// THAN ONCE. Each try has the same ID. It has no deadline, and an ANSWERED event follows unless this call fails.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorline_request_send(
    session: Session,
    data: *const u8,
    length: usize,
    request: *mut Request,
) -> Status {
    call(|registry| {
        // SAFETY: the header's rule for pointers.
        let (body, handle) = unsafe { (edge::bounded(data, length, MESSAGE_MAX)?, edge::out(request)?) };
        let entry = registry.session(session)?;
        let (request, woken) = (entry.session.request(body), entry.woken.clone());
        if request.number().is_none() {
            request.try_answer().transpose()?;
        }
        handle.write(registry.insert(session, |handle| {
            Object::Request(RequestEntry { session, request, waker: woken.waker(handle), told: None })
        }));
        Ok(())
    })
}

/// With the player, these two are the request's ID on the server.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorline_request_id(request: Request, instance: *mut u64, number: *mut u64) -> Status {
    call(|registry| {
        let entry = registry.request(request)?;
        let (session, own) = (entry.session, entry.request.number().expect("it was taken"));
        // SAFETY: the header's rule for pointers.
        unsafe { edge::out(instance) }?.write(registry.session(session)?.session.instance());
        // SAFETY: the same.
        unsafe { edge::out(number) }?.write(own);
        Ok(())
    })
}

/// Copies the answer into `buffer`, and puts its size in `length`, also if that is TOO_LARGE. It is at most 1 MiB.
/// Until there is one it says WOULD_BLOCK. After a failure an earlier try may have run.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn moorline_request_answer(
    request: Request,
    buffer: *mut u8,
    capacity: usize,
    length: *mut usize,
) -> Status {
    call(|registry| {
        // SAFETY: the header's rule for pointers.
        let (length, buffer) = unsafe { (edge::out(length)?.write(0), edge::room(buffer, capacity)?) };
        let entry = registry.request(request)?;
        let answer = entry.told.clone().or_else(|| entry.request.try_answer()).ok_or(WOULD_BLOCK)??;
        *length = answer.len();
        edge::fill(buffer, &answer)
    })
}

/// If it has no answer yet, this ends the repeats, and the server may have run it or not.
#[unsafe(no_mangle)]
pub extern "C" fn moorline_request_free(request: Request) -> Status {
    call(|registry| {
        registry.request(request)?;
        registry.remove(request);
        Ok(())
    })
}
