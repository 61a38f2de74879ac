//! Dates as people write them.

use std::{fmt, str::FromStr, time::SystemTime};

use serde::{Deserialize, Serialize};
use time::{OffsetDateTime, format_description::well_known::Rfc3339};

use crate::Invalid;

/// Milliseconds since 1970. Its text is RFC 3339.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Date(pub u64);

impl Date {
    /// The end of the year 9999, which is the last that can be written.
    const LAST: Self = Self(253_402_300_799_999);

    pub fn unix_s(self) -> u64 {
        self.0 / 1_000
    }

    /// Anything before 1970 counts as its first instant.
    fn of(date: OffsetDateTime) -> Self {
        Self((date.unix_timestamp_nanos() / 1_000_000).max(0) as u64)
    }
}

impl From<SystemTime> for Date {
    fn from(time: SystemTime) -> Self {
        Self::of(time.into())
    }
}

impl FromStr for Date {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        let problem = "must be an RFC 3339 date, such as 2027-01-31T18:00:00Z";
        OffsetDateTime::parse(text, &Rfc3339)
            .map(Self::of)
            .map_err(|_| Invalid::new("date", problem))
    }
}

impl fmt::Display for Date {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let since = std::time::Duration::from_millis(self.0.min(Self::LAST.0));
        f.write_str(&(OffsetDateTime::UNIX_EPOCH + since).format(&Rfc3339).map_err(|_| fmt::Error)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_date_is_read_in_any_zone_and_written_in_utc() {
        let date: Date = "2027-01-15T09:00:00.25+01:00".parse().unwrap();
        assert_eq!((date.0, &*date.to_string()), (1_800_000_000_250, "2027-01-15T08:00:00.25Z"));
        assert_eq!("1900-01-01T00:00:00Z".parse(), Ok(Date(0)));
        assert!("2027-01-15".parse::<Date>().is_err());
        assert!(Date(u64::MAX).to_string().starts_with("9999-12-31"));
    }
}
