//! What the async handles keep of a connection outside its worker, as their handler saves it.

use crate::snapshot::{Loading, Saved, Saving, Value, decode, saved, schema};
use crate::{DatagramOutcome, Instant, ReadError, Route, SendError, StreamId};
use bytes::Bytes;
use smallvec::SmallVec;
use std::collections::VecDeque;

/// Tells the record from the bytes of an application's own handler.
const MARK: &[u8] = b"hnd3";

/// `schema::Handles` describes its fields, and those of its parts.
#[derive(Debug, Default, PartialEq)]
#[allow(missing_docs)]
pub struct Handles {
    pub state: Bytes,
    pub streams: Vec<HandlesStream>,
    pub path_changes: VecDeque<Route>,
    pub datagrams: VecDeque<Bytes>,
    pub outcomes: VecDeque<(u64, DatagramOutcome)>,
}

#[derive(Debug, PartialEq)]
#[allow(missing_docs)]
pub struct HandlesStream {
    pub id: StreamId,
    pub send_state: SmallVec<[u8; 16]>,
    pub recv_state: SmallVec<[u8; 16]>,
    pub is_reading: bool,
    pub inbox: Unread,
    pub send_end: Option<Result<(), SendError>>,
    pub group: Option<u64>,
}

#[derive(Debug, Default, PartialEq)]
#[allow(missing_docs)]
pub struct Unread {
    pub bytes: Vec<u8>,
    pub owed: u32,
    pub prepaid: u32,
    pub end: Option<Result<(), ReadError>>,
}

impl Handles {
    /// Appends it. It has no moments, so it means the same on any clock.
    pub fn write(&self, out: &mut Vec<u8>) {
        out.extend(MARK);
        self.save(&mut Saving::at(Instant::default())).write(out);
    }

    /// `None` if the bytes are not from [`Self::write`].
    pub fn read(record: &[u8]) -> Option<Self> {
        Self::load(decode(record.strip_prefix(MARK)?)?, &Loading::at(Instant::default()))
    }
}

saved!(Handles => Handles<'a> { state, streams, path_changes, datagrams, outcomes });
saved!(HandlesStream => HandlesStream<'a> { id, send_state, recv_state, is_reading, inbox, send_end, group });
saved!(Unread => Inbox<'a> { bytes, owed, prepaid, end } if |it: &Unread| it.prepaid as usize <= it.bytes.len());
saved!(enum ReadError => ReadError<'a> { Reset(code), Overflow, Connection(error), Dropped, GroupLost } else Unknown);

macro_rules! ends {
    ($($error:ty => $form:ident),*) => {$(
        impl<'a> Saved<'a, schema::$form<'a>> for Result<(), $error> {
            fn save(&'a self, cx: &mut Saving<'_>) -> schema::$form<'a> {
                schema::$form { error: self.as_ref().err().map(|error| error.save(cx)) }
            }

            fn load(form: schema::$form<'a>, cx: &Loading<'_>) -> Option<Self> {
                Some(Option::load(form.error, cx)?.map_or(Ok(()), Err))
            }
        }
    )*};
}

ends!(SendError => SendEnd, ReadError => ReadEnd);

#[cfg(test)]
mod tests {
    use super::*;

    /// Later releases must read this.
    const SAMPLE: &str = "\
        686e6433af0103026869058c011305036f75740702696e0b0803027570040706011d020405036f75740702696e08010b0a0302757004\
        07060109000d000e0023020805036f75740702696e0b0f0302757004070601090503030102050d0503030102061a020c05036f757407\
        02696e0b0d030275700407060109030301041a021005036f75740702696e0b0d03027570040706010903030102070a090304c0000201\
        04bb03090600046d6f76650b06000402090401";

    fn sample() -> Handles {
        let stream = |id, end, send_end| HandlesStream {
            id: StreamId(id),
            send_state: b"out"[..].into(),
            recv_state: b"in"[..].into(),
            is_reading: id == 4,
            inbox: Unread { bytes: b"up".into(), owed: 7, prepaid: 1, end },
            send_end,
            group: (id == 4).then_some(0),
        };
        Handles {
            state: "hi".into(),
            streams: vec![
                stream(0, None, None),
                stream(4, Some(Ok(())), Some(Ok(()))),
                stream(8, Some(Err(ReadError::Reset(5))), Some(Err(SendError::Stopped(6)))),
                stream(12, Some(Err(ReadError::Dropped)), None),
                stream(16, Some(Err(ReadError::Overflow)), None),
            ],
            path_changes: [Route { remote: ([192, 0, 2, 1], 443).into(), local: None }].into(),
            datagrams: ["".into(), "move".into()].into(),
            outcomes: [(0, DatagramOutcome::Acknowledged), (9, DatagramOutcome::Lost)].into(),
        }
    }

    #[test]
    fn the_stored_sample_is_read_and_written_alike_and_a_cut_one_is_refused() {
        let mut written = Vec::new();
        sample().write(&mut written);
        assert_eq!(hex::encode(&written), SAMPLE);
        assert_eq!(Handles::read(&written), Some(sample()));
        assert!((0..written.len()).all(|len| Handles::read(&written[..len]).is_none()));
    }
}
